//go:build !linux

package muster

import (
	"errors"

	"halden.example/bracket/internal/lab/hostlog"
)

func readCPU() (hostlog.CPU, error) { return hostlog.CPU{}, errors.ErrUnsupported }

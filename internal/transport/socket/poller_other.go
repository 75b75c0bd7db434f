//go:build !linux

package socket

import (
	"errors"
	"time"
)

// Only Linux has a Poller and a Lap. poller_linux.go describes them.
//
//nolint:revive // As above.
type (
	Poller struct{}
	Lap    struct{}
)

func NewPoller() (*Poller, error)        { return nil, errors.ErrUnsupported }
func (*Poller) Watch(*Conn, int32) error { return errors.ErrUnsupported }
func (*Poller) Forget(*Conn)             {}
func (*Poller) Limit(time.Time)          {}
func (*Poller) Interrupt()               {}
func (*Poller) Wait(e []Event) []Event   { return e }
func (*Poller) Poll(e []Event) []Event   { return e }
func (*Poller) Close()                   {}

func NewLap() (*Lap, error)    { return nil, errors.ErrUnsupported }
func (*Lap) Run(time.Duration) {}
func (*Lap) Close()            {}

package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCommand struct{}

func (*versionCommand) Run() error {
	_, err := fmt.Println(version())
	return err
}

// version is what the go command stamped on the binary: a release tag, or else the commit's time and hash.
func version() string {
	release := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		release = info.Main.Version
	}
	return fmt.Sprint("bracket ", release, " ", runtime.Version())
}

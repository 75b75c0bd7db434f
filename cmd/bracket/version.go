package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCommand struct{}

func (*versionCommand) Run() error {
	_, err := fmt.Println(version())
	return err
}

// release is set by the Makefile, to the version that the packages have.
var release string

// version falls back on what the go command stamped on the binary: a tag, or else the commit's time and hash.
func version() string {
	stamped := "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		stamped = info.Main.Version
	}
	return fmt.Sprint("bracket ", cmp.Or(release, stamped), " ", runtime.Version())
}

package main

import (
	"errors"
	"fmt"
	"runtime/debug"
)

type versionCommand struct{}

// Run prints what the go command stamped on the binary: a release tag, or else the commit's time and hash.
func (*versionCommand) Run() error {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return errors.New("this binary was built without version information")
	}
	fmt.Println("bracket", info.Main.Version, info.GoVersion)
	return nil
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEveryPathStartsFromHome(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	testtool.Must(t, os.WriteFile(filepath.Join(home, "file"), nil, 0o600))
	for flag, args := range map[string][]string{
		"device-dir":  {"station", "--server", "127.0.0.1:1", "--station", "a", "--device-dir=~/not-yet-made"},
		"credentials": {"station", "--server", "127.0.0.1:1", "--station", "a", "--credentials=~/"},
		"data":        {"server", "--data=~/not-yet-made"},
		"file":        {"inventory", "apply", "~/file"},
		"records":     {"judge", "~/file", "--records=/first,~/second"},
	} {
		parsed := testtool.MustGet(newParser(t.Context(), args...).Parse(args))
		found := false
		for _, value := range cli.Values(parsed) {
			if value.Name == flag {
				found = strings.Contains(fmt.Sprint(value.Target), home)
			}
		}
		if !found {
			t.Errorf("%q does not lead to HOME", args)
		}
	}
}

func TestNoFileOrFolderIsNamedDash(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, args := range [][]string{
		{"server", "--data=-"},
		{"server", "--data=d", "--inventory=-"},
		{"found", "--data=-"},
		{"credentials", "list", "-"},
		{"generate", "--case=utility", "--out=-"},
		{"bench", "--report=-"},
		{"status", "--ca=-"},
	} {
		_, err := newParser(t.Context(), args...).Parse(args)
		if _, made := os.Stat("-"); err == nil || !strings.Contains(err.Error(), "standard input or output") || made == nil {
			t.Errorf("%q: %v", args, err)
		}
	}
}

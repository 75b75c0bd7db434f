package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Dash stands for standard input in place of a file that is read, and for standard output where the tag "stdout" says so.
const Dash = "-"

var pathTypes = []string{"path", "existingfile", "existingdir"}

// Paths gives every file and folder on the command line the same rules. Such a value has one of kong's types for paths,
// or the placeholder FILE or DIR. kong's own rules ignore HOME, and take a dash for a name.
func Paths() []kong.Option {
	options := []kong.Option{kong.WithAfterApply(settlePaths)}
	plain := kong.NewRegistry().RegisterDefaults()
	for _, name := range pathTypes {
		plain.RegisterName(name, plain.ForType(reflect.TypeFor[string]()))
		options = append(options, kong.NamedMapper(name, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
			return plain.ForValue(target).Decode(ctx, target)
		})))
	}
	return options
}

// Values returns the flags and arguments of the command that was chosen.
func Values(parsed *kong.Context) (values []*kong.Value) {
	for _, flag := range parsed.Flags() {
		values = append(values, flag.Value)
	}
	if command := parsed.Selected(); command != nil {
		values = append(values, command.Positional...)
	}
	return values
}

// settlePaths is run several times, and changes nothing after the first.
func settlePaths(parsed *kong.Context) error {
	for _, v := range Values(parsed) {
		if !v.Set || !slices.Contains(pathTypes, v.Tag.Type) && v.Tag.PlaceHolder != "FILE" && v.Tag.PlaceHolder != "DIR" {
			continue
		}
		targets := []reflect.Value{v.Target}
		if v.IsSlice() {
			targets = nil
			for _, element := range v.Target.Seq2() {
				targets = append(targets, element)
			}
		}
		for _, target := range targets {
			path, err := settle(v, target.String())
			if err != nil {
				return fmt.Errorf("%s: %w", v.ShortSummary(), err)
			}
			target.SetString(path)
		}
	}
	return nil
}

func settle(v *kong.Value, path string) (_ string, err error) {
	switch {
	case path == Dash && v.Tag.Type == "existingfile":
		return os.Stdin.Name(), nil
	case path == Dash && v.Tag.Has("stdout"), path == "" && v.HasDefault:
		return path, nil
	case path == Dash:
		return "", errors.New("this cannot be standard input or output: give a name, or ./- for one that is a dash")
	case strings.HasPrefix(path, "~/"):
		if path, err = fromHome(path); err != nil {
			return "", err
		}
	}
	if v.Tag.Type == "" {
		return path, nil
	}
	if path, err = filepath.Abs(path); err != nil || v.Tag.Type == "path" {
		return path, err
	}
	info, err := os.Stat(path)
	switch wantsDir := v.Tag.Type == "existingdir"; {
	case err != nil:
		return "", err
	case info.IsDir() && !wantsDir:
		return "", fmt.Errorf("%q exists but is a directory", path)
	case !info.IsDir() && wantsDir:
		return "", fmt.Errorf("%q exists but is not a directory", path)
	}
	return path, nil
}

// fromHome prefers a place that exists. Earlier releases took the home from the list of users, or else made a folder named "~",
// and what they keep there must not be lost.
func fromHome(path string) (string, error) {
	var places []string
	if home, err := os.UserHomeDir(); err == nil {
		places = append(places, filepath.Join(home, path[len("~/"):]))
	}
	literal, err := filepath.Abs(path)
	if listed := kong.ExpandPath(path); listed != literal {
		places = append(places, listed)
	}
	for _, place := range append(slices.Clone(places), literal) {
		if _, err := os.Stat(place); err == nil {
			return place, nil
		}
	}
	if err != nil || len(places) == 0 {
		return "", errors.Join(fmt.Errorf("this user has no home for %s: set HOME, or give the whole path", path), err)
	}
	return places[0], nil
}

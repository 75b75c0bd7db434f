package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halden.example/bracket/internal/base/durable"
)

// savedSignIn is what `bracket login` got from one site. Its token is sent to no other.
type savedSignIn struct {
	Servers []string `json:"servers"`
	Token   string   `json:"token"`
}

func (s savedSignIn) isAt(servers []string) bool {
	plain := func(address string) string {
		return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(address), "https://"), "/"))
	}
	return slices.ContainsFunc(servers, func(given string) bool {
		return slices.ContainsFunc(s.Servers, func(saved string) bool { return plain(saved) == plain(given) })
	})
}

func signInsFile() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "bracket", "sign-ins.json"), err
}

// readSignIns finds none for a user who has no home, or may not enter it, as with many services.
func readSignIns() (all []savedSignIn, _ error) {
	path, homeless := signInsFile()
	if _, err := os.Stat(path); errors.Join(homeless, err) != nil {
		return all, nil //nolint:nilerr // There is no file to read.
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read %s, so delete it and run `bracket login` again: %w", path, err)
	}
	return all, nil
}

// SavedToken returns that of the user's sign-in at these servers, or nothing.
func (f *ConnectionFlags) SavedToken() (string, error) {
	all, err := readSignIns()
	if i := slices.IndexFunc(all, func(s savedSignIn) bool { return s.isAt(f.Server) }); i >= 0 {
		return all[i].Token, nil
	}
	return "", err
}

// SaveToken replaces the user's sign-in at these servers, or forgets it if token is empty. Only the user can read the file.
func (f *ConnectionFlags) SaveToken(token string) error {
	path, err := signInsFile()
	if err != nil {
		return err
	}
	all, err := readSignIns()
	if err != nil {
		return err
	}
	if all = slices.DeleteFunc(all, func(s savedSignIn) bool { return s.isAt(f.Server) }); token != "" {
		all = append(all, savedSignIn{f.Server, token})
	}
	text, err := json.Marshal(all)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

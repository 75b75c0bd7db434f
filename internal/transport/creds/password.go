package creds

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadPassword follows a byte-order mark, with which Notepad and PowerShell begin a file.
func ReadPassword(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil || slices.Contains(text, 0) {
		return "", fmt.Errorf("%s is in an unknown encoding: save it as UTF-8", path)
	}
	return strings.TrimRight(string(text), "\r\n"), nil
}

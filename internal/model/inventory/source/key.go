package source

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxKeyBytes bounds the name of a Key.
const MaxKeyBytes = 200

// KeyName is what a program calls a value that it writes to a station's feed.
// Each is a Line of its own, since no read on demand waits for another.
type KeyName string

// Key is a value of the feed.
type Key struct {
	Name KeyName
	Feeding
	conversion
}

func (k Key) batch() batch { return batch{line: k.Name} }

// Address is that of the sources with this name.
func (n KeyName) Address() string { return "feed://" + string(n) }

// Address implements Fed.
func (k Key) Address() string { return k.Name.Address() }

func parseKey(escaped string, o options) (Source, error) {
	if err := o.allow("deadband", "heartbeat_ms", "scale", "offset"); err != nil {
		return nil, err
	}
	name, err := url.PathUnescape(escaped)
	unseen := func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }
	if err != nil || name == "" || len(name) > MaxKeyBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unseen) {
		return nil, fmt.Errorf("the key in feed://KEY must be 1 to %d bytes of visible text, with no spaces (write ? as %%3F and %% as %%25)", MaxKeyBytes)
	}
	if strings.Contains(escaped, "&") {
		return nil, fmt.Errorf("the key %q holds an &; begin the options with ?, or write & as %%26", name)
	}
	feeding, feedingErr := o.feeding()
	conversion, conversionErr := o.conversion()
	return Key{KeyName(name), feeding, conversion}, cmp.Or(feedingErr, conversionErr)
}

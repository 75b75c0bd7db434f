package rpc

import (
	"encoding"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Parameters maps the name of each URL parameter to where its value goes.
type Parameters map[string]any

// Read refuses names that it does not know: a misspelled dry_run must not apply an inventory.
func (p Parameters) Read(rawQuery string) error {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return Mistake("bad_parameter", "cannot read the URL's parameters: %.100s", err)
	}
	for name, texts := range values {
		target, known := p[name]
		if len(p) == 0 {
			return Mistake("unknown_parameter", "unknown parameter %.60q; this request takes none", name)
		}
		if !known {
			return Mistake("unknown_parameter", "unknown parameter %.60q; this path takes %q", name, slices.Sorted(maps.Keys(p)))
		}
		if len(texts) > 1 {
			return Mistake("bad_parameter", "%s is given more than once", name)
		}
		if err := parseInto(target, texts[0]); err != nil {
			return Mistake("bad_parameter", "%s cannot be %.40q: %.150s", name, texts[0], err)
		}
	}
	return nil
}

func parseInto(target any, text string) (err error) {
	switch target := target.(type) {
	case *string:
		*target = text
	case *[]string:
		*target = strings.Split(text, ",")
	case *bool:
		*target, err = strconv.ParseBool(text)
	case *int:
		*target, err = strconv.Atoi(asInteger(text))
	case *int64:
		*target, err = strconv.ParseInt(asInteger(text), 10, 64)
	case *time.Duration:
		*target, err = clock.ParseDuration(text)
	default:
		err = target.(encoding.TextUnmarshaler).UnmarshalText([]byte(text))
	}
	if number, ok := errors.AsType[*strconv.NumError](err); ok {
		return number.Err
	}
	return err
}

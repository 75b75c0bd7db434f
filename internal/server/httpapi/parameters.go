package httpapi

import (
	"encoding"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
)

// parameters maps the name of each URL parameter to where its value goes.
type parameters map[string]any

// changesWithParameters read their own. Every other change refuses all, so that none is made in spite of a dry_run.
var changesWithParameters = []string{applyInventoryRoute, patchInventoryRoute, restoreRoute}

// read refuses names that it does not know: a misspelled dry_run must not apply an inventory.
func (p parameters) read(rawQuery string) error {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return mistake("bad_parameter", "cannot read the URL's parameters: %.100s", err)
	}
	for name, texts := range values {
		target, known := p[name]
		if len(p) == 0 {
			return mistake("unknown_parameter", "unknown parameter %.60q; this request takes none", name)
		}
		if !known {
			return mistake("unknown_parameter", "unknown parameter %.60q; this path takes %q", name, slices.Sorted(maps.Keys(p)))
		}
		if len(texts) > 1 {
			return mistake("bad_parameter", "%s is given more than once", name)
		}
		if err := parseInto(target, texts[0]); err != nil {
			return mistake("bad_parameter", "%s cannot be %.40q: %.150s", name, texts[0], err)
		}
	}
	return nil
}

// fieldInURL refuses what belongs in a query's body, since a caller would rely on it. Other names are ignored.
func fieldInURL(u *url.URL) error {
	if u.RawQuery == "" {
		return nil
	}
	// u.Query would skip a pair with a semicolon or a bad escape, and the body takes names in any case.
	fields := fieldNames(new(api.Request))
	for pair := range strings.FieldsFuncSeq(u.RawQuery, func(r rune) bool { return r == '&' || r == ';' }) {
		escaped, _, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(escaped)
		if name = strings.ToLower(name); slices.Contains(fields, name) {
			return mistake("unknown_parameter", "%s goes in the JSON of the query, not in the URL", name)
		}
	}
	return nil
}

func parseInto(target any, text string) (err error) {
	switch target := target.(type) {
	case *string:
		*target = text
	case *bool:
		*target, err = strconv.ParseBool(text)
	case *int:
		*target, err = strconv.Atoi(text)
	case *int64:
		*target, err = strconv.ParseInt(text, 10, 64)
	case *time.Duration:
		*target, err = time.ParseDuration(text)
	default:
		err = target.(encoding.TextUnmarshaler).UnmarshalText([]byte(text))
	}
	if number, ok := errors.AsType[*strconv.NumError](err); ok {
		return number.Err
	}
	return err
}

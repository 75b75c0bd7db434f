package baseline

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// setting is a number that tunes a baseline.
type setting struct {
	name               string
	usual, least, most float64
}

type values map[string]float64

// parseSettings reads NAME=VALUE pairs separated by commas. A bare value is for the first setting.
func parseSettings(text string, settings []setting) (values, error) {
	v, names := values{}, make([]string, len(settings))
	for i, s := range settings {
		v[s.name], names[i] = s.usual, s.name
	}
	if text == "" {
		return v, nil
	}
	if len(settings) == 0 {
		return nil, errors.New("it has no settings")
	}
	for pair := range strings.SplitSeq(text, ",") {
		name, number, named := strings.Cut(pair, "=")
		if !named {
			name, number = names[0], pair
		}
		i := slices.Index(names, name)
		if i < 0 {
			return nil, fmt.Errorf("no setting is named %q (it has %s)", name, strings.Join(names, ", "))
		}
		s := settings[i]
		value, err := strconv.ParseFloat(number, 64)
		if inRange := s.least <= value && value <= s.most; err != nil || !inRange {
			return nil, fmt.Errorf("%s must be a number from %v to %v, not %q", name, s.least, s.most, number)
		}
		v[name] = value
	}
	return v, nil
}

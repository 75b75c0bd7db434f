package mqtt

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	errNotGood   = errors.New("its quality is missing, or not good")
	qualityNames = []string{"q", "quality", "qual", "qualitycode", "opcquality", "dataquality", "status", "statuscode", "validity", "valid", "isvalid", "good", "isgood", "online", "connected"}
	badWord      = regexp.MustCompile(`(?i)^(status)?(bad|uncertain)|\bstatus(bad|uncertain)|^(invalid|questionable|stale|offline|disconnected|not.?connected|unavailable|timeout|error)`)
)

// checkQuality fails if the publisher says that a value is not to be trusted.
func (f *field) checkQuality(value, stated trail, number float64, isNumber bool) error {
	m := marks{field: f, hadGoodCode: f.recall(someGoodCode) != "", value: number, isNumber: isNumber}
	switch {
	case f.QualityField == "none":
		return nil
	case f.QualityField == "":
		return m.checkUsual(value)
	case stated == nil, f.Good != "" && stated.end().word() != f.Good:
		return errNotGood
	case f.Good == "":
		return m.checkMark("quality", len(stated)-2, stated.end())
	}
	return nil
}

// marks judges the quality marks of one message.
type marks struct {
	*field
	hadGoodCode bool // In an earlier message.
	value       float64
	isNumber    bool
}

// checkUsual looks beside the value, and beside each object that holds it. No good mark outweighs a bad one, but each is learnt from.
func (f marks) checkUsual(value trail) (first error) {
	own := plainName(f.Field[strings.LastIndex(f.Field, ".")+1:])
	for i, holder := range value[:len(value)-1] {
		for _, name := range qualityNames {
			for _, q := range slices.Concat(holder.allUsual(own+name), holder.allUsual(name)) {
				if q == value[i+1].document {
					continue
				}
				err := f.checkMark(name, i, q)
				if errors.Is(err, errNotGood) {
					err = fmt.Errorf("its %q says that it is bad; if that field means something else, add quality=none", name)
				}
				first = cmp.Or(first, err)
			}
		}
	}
	return first
}

// checkMark allows for a q that is reactive power, and for a status that is the state of a switch.
func (f marks) checkMark(name string, depth int, q *document) error {
	spelt, isBad := q.name, false
	if parts := slices.Concat(q.allUsual("code"), q.allUsual("symbol"), q.allUsual("validity"), q.allUsual("value")); len(parts) > 0 {
		if q = parts[0]; slices.ContainsFunc(parts, func(part *document) bool { return badWord.MatchString(part.word()) }) {
			return errNotGood
		}
	}
	switch code, err := decimal(q.word()); {
	case err != nil:
		isBad = badWord.MatchString(q.word()) || name != "status" && strings.EqualFold(q.word(), "false")
	case name == "q":
	case code >= 1<<30 || code <= -1<<30: // OPC UA's codes for uncertain and bad.
		isBad = true
	case strings.Contains(name, "qual"):
		return codes{f, spelt, depth}.check(code)
	case name == "validity":
		isBad = code != 0
	default:
		isBad = code == 0 && !strings.HasPrefix(name, "status")
	}
	if isBad {
		return errNotGood
	}
	return nil
}

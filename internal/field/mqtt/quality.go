package mqtt

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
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
		return m.checkUsual(value, nil)
	case stated == nil, f.Good != "" && stated.end().word() != f.Good:
		return errNotGood
	case f.Good == "":
		if err := m.checkMark(kindOfStated(stated.end().name), len(stated)-2, stated.end()); err != nil {
			return err
		}
	}
	m.skipsCodes = true
	return m.checkUsual(value, stated)
}

// kindOfStated takes a number for a code of quality, unless the mark's name says what it means.
func kindOfStated(name string) string {
	for _, kind := range []string{"validity", "valid", "good", "online", "connected"} {
		if name := plainName(name); strings.HasSuffix(name, kind) && !badWord.MatchString(name) {
			return kind
		}
	}
	return "quality"
}

// marks judges the quality marks of one message.
type marks struct {
	*field
	hadGoodCode bool // In an earlier message.
	value       float64
	isNumber    bool
	// skipsCodes leaves out the numbers that gateways use in several ways. A source that states its quality has settled which counts.
	skipsCodes bool
}

// checkUsual looks beside the value, and beside each object that holds it. No good mark outweighs a bad one, but each is learnt from.
func (f marks) checkUsual(value, stated trail) (first error) {
	for i := range value[:len(value)-1] {
		stems := value.stemsAt(i)
		for _, name := range qualityNames {
			for _, q := range value.marksAt(i, stems, name) {
				if value.passes(q) || stated.passes(q) {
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

// stemsAt returns the ways in which the name of a mark at one step may begin.
func (t trail) stemsAt(i int) []string {
	own, stems := t.end().name, []string{""}
	for _, name := range []string{t[i+1].name, own, own[strings.LastIndex(own, ".")+1:]} {
		if stem := plainName(name); !slices.Contains(stems, stem) {
			stems = append(stems, stem)
		}
	}
	return stems
}

// marksAt takes a list of marks beside a list of values to have one for each.
func (t trail) marksAt(i int, stems []string, name string) (found []*document) {
	for _, stem := range stems {
		for _, q := range t[i].allUsual(stem + name) {
			if q.parse(); i+2 < len(t) && q != t[i+1].document && q.list != nil && len(q.list) == len(t[i+1].list) {
				q = q.list[slices.Index(t[i+1].list, t[i+2].document)]
			}
			found = append(found, q)
		}
	}
	return found
}

func (t trail) passes(d *document) bool {
	return slices.ContainsFunc(t, func(s step) bool { return s.document == d })
}

// checkMark judges an object by its validity, and by its code.
func (f marks) checkMark(name string, depth int, q *document) error {
	parts, validity := slices.Concat(q.allUsual("code"), q.allUsual("symbol"), q.allUsual("value")), q.usual("validity")
	switch {
	case validity != nil && f.checkWord("validity", validity.word(), codes{}) != nil:
		return errNotGood
	case slices.ContainsFunc(parts, func(part *document) bool { return badWord.MatchString(part.word()) }):
		return errNotGood
	}
	return f.checkWord(name, append(parts, q)[0].word(), codes{f, q.name, depth})
}

// checkWord allows for a q that is reactive power, and for a status that is the state of a switch.
func (f marks) checkWord(name, word string, mark codes) error {
	isBad, hasCodes := false, strings.Contains(name, "qual")
	switch code, err := codeOf(word); {
	case err != nil:
		if hasCodes && strings.EqualFold(word, "true") {
			f.learn(someGoodCode, "yes")
		}
		isBad = badWord.MatchString(word) || name != "status" && strings.EqualFold(word, "false")
	case name == "q":
	case code >= 1<<30 || code <= -1<<30: // OPC UA's codes for uncertain and bad.
		isBad = true
	case hasCodes && f.skipsCodes:
	case hasCodes:
		return mark.check(code)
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

func codeOf(word string) (float64, error) {
	if digits, isHex := strings.CutPrefix(strings.ToLower(word), "0x"); isHex {
		code, err := strconv.ParseUint(digits, 16, 32)
		return float64(code), err
	}
	return decimal(word)
}

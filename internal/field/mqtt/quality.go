package mqtt

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	errNotGood = errors.New("its quality is missing, or not good")
	// Classic OPC says good by 192 and bad by 0. IEC 104 has it the other way round.
	errUnstatedCode = errors.New("its quality is a number, which gateways use in different ways; say which is good, as in quality=FIELD&good=192, or add quality=none")
	qualityNames    = []string{"q", "quality", "qual", "qualitycode", "opcquality", "dataquality", "status", "statuscode", "validity", "valid", "isvalid", "good", "isgood", "online", "connected"}
	badWord         = regexp.MustCompile(`(?i)^(status)?(bad|uncertain)|\bstatus(bad|uncertain)|^(invalid|questionable|stale|offline|disconnected|not.?connected|unavailable|timeout|error|fault|fail)`)
	// soundWord only begins like a bad one.
	soundWord = regexp.MustCompile(`(?i)^(fail(ed)?.?over|fault.?(less|free))$`)
)

func isBadWord(word string) bool { return badWord.MatchString(word) && !soundWord.MatchString(word) }

// checkQuality fails unless nothing that the publisher says casts doubt on a value.
func (f *field) checkQuality(value, stated trail, about subject) error {
	switch {
	case f.QualityField == "none":
		return nil
	case f.QualityField == "":
		return marks{about: about}.checkUsual(value, nil)
	case stated == nil && value.isMissing():
	case stated != nil && about == otherValue && value.mayBeAnothers(stated.end()):
	case stated == nil, f.Good != "" && !slices.Contains(strings.Split(f.Good, ","), stated.end().word()):
		return errNotGood
	case f.Good == "":
		if err := (marks{}).checkMark(kindOfStated(stated.end().name), stated.end()); err != nil {
			return err
		}
	}
	return marks{skipsCodes: true, about: about}.checkUsual(value, stated)
}

// checkHolder fails if text such as offline stands where the object with a missing value should be.
func (t trail) checkHolder() error {
	holder := t[t.firstMissing()-1]
	if holder.members != nil {
		return nil
	}
	_, err := holder.number(false)
	return err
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
	// skipsCodes leaves out the numbers that gateways use in several ways. A source that states its quality has settled which counts.
	skipsCodes bool
	about      subject
}

// checkUsual looks beside the value, and beside each object that holds it. No good mark outweighs a bad one.
func (f marks) checkUsual(value, stated trail) error {
	for i := range value[:len(value)-1] {
		stems := value.stemsAt(i)
		for _, name := range qualityNames {
			for _, q := range value.marksAt(i, stems, name) {
				if value.passes(q) || stated.passes(q) {
					continue
				}
				switch err := f.checkMark(name, q); {
				case err == nil:
				case (f.about == otherValue || f.about == otherNumber && errors.Is(err, errUnstatedCode)) && value.mayBeAnothers(q):
				case errors.Is(err, errNotGood):
					return fmt.Errorf("its %q says that it is bad; if that field means something else, add quality=none", name)
				default:
					return err
				}
			}
		}
	}
	return nil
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
			if q.parse(); i+2 < len(t) && !t[i+2].missing && q != t[i+1].document && q.list != nil && len(q.list) == len(t[i+1].list) {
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
func (f marks) checkMark(name string, q *document) error {
	parts, validity := slices.Concat(q.allUsual("code"), q.allUsual("symbol"), q.allUsual("value")), q.usual("validity")
	switch {
	case validity != nil && f.checkWord("validity", validity.word()) != nil:
		return errNotGood
	case slices.ContainsFunc(parts, func(part *document) bool { return isBadWord(part.word()) }):
		return errNotGood
	}
	f.skipsCodes = f.skipsCodes || slices.ContainsFunc(parts, func(part *document) bool { return strings.EqualFold(part.word(), "good") })
	return f.checkWord(name, append(parts, q)[0].word())
}

// checkWord allows for a q that is reactive power, and for a status that is the state of a switch.
func (f marks) checkWord(name, word string) error {
	isBad, hasCodes := false, strings.Contains(name, "qual")
	switch code, err := codeOf(word); {
	case word == "null" || word == "": // OPC UA's JSON has those for a good status.
		isBad = name != "q" && !strings.HasPrefix(name, "status") && !f.skipsCodes
	case err != nil:
		isBad = isBadWord(word) || name != "status" && (strings.EqualFold(word, "false") || strings.EqualFold(word, "no"))
	case name == "q":
	case code >= 1<<30 || code <= -1<<30: // OPC UA's codes for uncertain and bad.
		isBad = true
	case hasCodes && f.skipsCodes:
	case hasCodes:
		return errUnstatedCode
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

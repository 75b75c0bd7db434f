package mqtt

import (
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
func (f *field) checkQuality(value, stated trail) error {
	m := marks{f, f.recall(someGoodCode) != ""}
	switch {
	case f.QualityField == "none":
		return nil
	case f.QualityField == "":
		return m.checkUsual(value)
	case stated == nil, f.Good != "" && stated.end().word() != f.Good, f.Good == "" && m.saysBad("quality", len(stated)-2, stated.end()):
		return errNotGood
	}
	return nil
}

const someGoodCode = "whether some mark has had a code for good"

// marks judges the quality marks of one message.
type marks struct {
	*field
	hadGoodCode bool // In an earlier message.
}

// checkUsual looks beside the value, and beside each object that holds it. No good mark outweighs a bad one.
func (f marks) checkUsual(value trail) error {
	own := plainName(f.Field[strings.LastIndex(f.Field, ".")+1:])
	for i, holder := range value[:len(value)-1] {
		for _, name := range qualityNames {
			for _, q := range slices.Concat(holder.allUsual(own+name), holder.allUsual(name)) {
				if q != value[i+1].document && f.saysBad(name, i, q) {
					return fmt.Errorf("its %q says that it is bad; if that field means something else, add quality=none", name)
				}
			}
		}
	}
	return nil
}

// saysBad allows for a q that is reactive power, and for a status that is the state of a switch.
func (f marks) saysBad(name string, depth int, q *document) bool {
	spelt := q.name
	if parts := slices.Concat(q.allUsual("code"), q.allUsual("symbol"), q.allUsual("validity"), q.allUsual("value")); len(parts) > 0 {
		if q = parts[0]; slices.ContainsFunc(parts, func(part *document) bool { return badWord.MatchString(part.word()) }) {
			return true
		}
	}
	code, err := decimal(q.word())
	switch {
	case err != nil:
		return badWord.MatchString(q.word()) || name != "status" && strings.EqualFold(q.word(), "false")
	case name == "q":
		return false
	case code >= 1<<30 || code <= -1<<30: // OPC UA's codes for uncertain and bad.
		return true
	case strings.Contains(name, "qual"):
		return f.isBadCode(fmt.Sprint(spelt, " at ", depth), code)
	case name == "validity":
		return code != 0
	default:
		return code == 0 && !strings.HasPrefix(name, "status")
	}
}

// A code of classic OPC has two limit bits below its status, and a vendor's byte above.
const classicStatusBits = 0xfc

var (
	classicGood = []int{192, 196, 200, 204, 208, 212, 216}
	classicBad  = []int{4, 8, 12, 16, 20, 24, 28, 32, 64, 68, 80, 84, 88}
)

// isBadCode goes by how this mark has said good before, since 0 and 1 are bad in classic OPC, and either may be good elsewhere.
// So a 0 that first comes after any code for good is bad.
func (f marks) isBadCode(mark string, code float64) bool {
	goodCode, status := "the code for good in "+mark, int(code)&classicStatusBits
	switch {
	case slices.Contains(classicGood, status):
		f.learn(goodCode, "192")
		f.learn(someGoodCode, "yes")
		return false
	case f.recall(goodCode) == "192":
		return true
	case code == 1:
		f.learn(goodCode, "1")
		f.learn(someGoodCode, "yes")
	case code == 0 && !f.hadGoodCode && f.recall(goodCode) == "":
		f.learn(goodCode, "0")
	}
	return code == 0 && f.recall(goodCode) != "0" || slices.Contains(classicBad, status)
}

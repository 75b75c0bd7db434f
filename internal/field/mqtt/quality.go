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
func (f *field) checkQuality(value, stated trail) error {
	switch {
	case f.QualityField == "none":
		return nil
	case f.QualityField == "":
		return f.checkUsualQualities(value)
	case stated == nil, f.Good != "" && stated.end().word() != f.Good, f.Good == "" && f.saysBad("quality", stated.end()):
		return errNotGood
	}
	return nil
}

// checkUsualQualities looks beside the value, and beside each object that holds it.
func (f *field) checkUsualQualities(value trail) error {
	own := plainName(f.Field[strings.LastIndex(f.Field, ".")+1:])
	for i, holder := range value[:len(value)-1] {
		for _, name := range qualityNames {
			if q := cmp.Or(holder.usual(own+name), holder.usual(name)); q != nil && q != value[i+1].document && f.saysBad(name, q) {
				return fmt.Errorf("its %q says that it is bad; if that field means something else, add quality=none", name)
			}
		}
	}
	return nil
}

// saysBad allows for a q that is reactive power, and for a status that is the state of a switch.
func (f *field) saysBad(name string, q *document) bool {
	if inner := cmp.Or(q.usual("code"), q.usual("symbol"), q.usual("validity"), q.usual("value")); inner != nil {
		q = inner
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
		return f.isBadCode(code)
	case name == "validity":
		return code != 0
	default:
		return code == 0 && !strings.HasPrefix(name, "status")
	}
}

// isBadCode reads those of classic OPC. Zero is bad there, but good in OPC UA, so it goes by whether this field has been good in another way.
func (f *field) isBadCode(code float64) bool {
	const goodCode = "the code for good"
	if code == 1 || 192 <= code && code < 220 {
		f.learn(goodCode, "not 0")
	}
	return code == 0 && f.recall(goodCode) != "" || slices.Contains([]float64{4, 8, 12, 16, 20, 24, 28, 32, 64, 68, 80, 84, 88}, code)
}

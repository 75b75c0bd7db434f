package sheet

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// notation is one way to write numbers: with a decimal point or with a decimal comma.
type notation struct {
	mark string
	// alphabet is all that a number without thousands separators may contain.
	alphabet string
	// grouped matches a number with thousands separators.
	grouped *regexp.Regexp
	plain   *strings.Replacer
}

func newNotation(mark, otherMark string) notation {
	separators := otherMark + " '’\u00a0\u202f"
	replacements := []string{mark, "."}
	for _, r := range separators {
		replacements = append(replacements, string(r), "")
	}
	return notation{
		mark:     mark,
		alphabet: "0123456789+-eE" + mark,
		grouped:  regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([` + separators + `]\d{3})+([` + mark + `]\d*)?$`),
		plain:    strings.NewReplacer(replacements...),
	}
}

const (
	decimalPoint = iota
	decimalComma
)

var notations = [...]notation{decimalPoint: newNotation(".", ","), decimalComma: newNotation(",", ".")}

func (n notation) parse(cell string) (float64, bool) {
	switch {
	case strings.Trim(cell, n.alphabet) == "":
		cell = strings.Replace(cell, n.mark, ".", 1)
	case len(cell) >= len("1,000") && n.grouped.MatchString(cell):
		cell = n.plain.Replace(cell)
	default:
		return 0, false
	}
	v, err := strconv.ParseFloat(cell, 64)
	return v, err == nil
}

// numberReader reads the numbers of one file. A number such as 1.234 has two readings. It is taken as a decimal,
// and settle then refuses the file unless the other numbers bear that out.
type numberReader struct {
	// line is being read; doubtedLine is the last that had a number with two readings.
	line, doubtedLine int
	// stored, unless it is nil, gives what the row being read has in the inventory. A cell that repeats that is in no doubt.
	stored func(column string) float64
	// proven says that some number could be read in that notation only.
	proven [len(notations)]bool
	// doubts holds the complaint about the first number that was assumed to be in that notation.
	doubts [len(notations)]error
}

func (r *numberReader) read(column, cell string) (float64, error) {
	if isDigits(strings.TrimPrefix(cell, "-")) { // most cells, and the same in either notation
		if whole, err := strconv.ParseFloat(cell, 64); err == nil {
			return whole, nil
		}
	}
	number := strings.Replace(cell, "−", "-", 1)
	withPoint, pointFits := notations[decimalPoint].parse(number)
	withComma, commaFits := notations[decimalComma].parse(number)
	switch {
	case !pointFits && !commaFits:
		return 0, fmt.Errorf("%s is %.40q, which is not a finite number", column, cell)
	case !commaFits:
		r.proven[decimalPoint] = true
		return withPoint, nil
	case !pointFits:
		r.proven[decimalComma] = true
		return withComma, nil
	case withPoint == withComma:
		return withPoint, nil
	case math.Abs(withPoint) < math.Abs(withComma):
		r.doubt(decimalPoint, column, cell, withPoint, withComma)
		return withPoint, nil
	}
	r.doubt(decimalComma, column, cell, withComma, withPoint)
	return withComma, nil
}

func (r *numberReader) doubt(assumed int, column, cell string, decimal, thousands float64) {
	// A stored 1.25 does not bear out 1.250, which a spreadsheet would write only for 1250.
	if !strings.HasSuffix(cell, "0") && r.stored != nil && r.stored(column) == decimal {
		return
	}
	r.doubtedLine = r.line
	if r.doubts[assumed] == nil {
		advice := ""
		if r.line > 0 {
			advice = ". If the file is an old export whose numbers are all decimals, that one zero is enough for them all"
		}
		r.doubts[assumed] = atLine(r.line, fmt.Errorf("%s is %q, which could mean %v or %v; write %s0 or %v%s", column, cell, decimal, thousands, cell, thousands, advice))
	}
}

// settle is called after the last row.
func (r *numberReader) settle() error {
	point, comma := r.proven[decimalPoint], r.proven[decimalComma]
	if err := r.doubts[decimalPoint]; err != nil && (!point || comma) {
		return err
	}
	if err := r.doubts[decimalComma]; err != nil && (!comma || point) {
		return err
	}
	return nil
}

// blame replaces a row's error with its likely cause, if that is a guess: a period of "1,000" is not too short.
func (r *numberReader) blame(err error) error {
	if r.doubtedLine != r.line {
		return err
	}
	return cmp.Or(r.settle(), err)
}

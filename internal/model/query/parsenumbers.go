package query

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"halden.example/bracket/internal/model/inventory"
)

const divideWithSpaces = "to divide by a number, put a space on each side of the /, as in max(load / rating)"

// written is a comparison whose limit is to be multiplied by the named number, if there is one.
type written struct {
	Comparison
	number string
}

// scaling is the number that an operand's quantity is multiplied or divided by, if there is one.
type scaling struct {
	number  string
	divides bool
}

func (st *statement) isScaled() bool {
	return slices.ContainsFunc(st.operands, func(o operand) bool { return o.scaling.number != "" })
}

func (o *operand) hasOwnTest() bool {
	return o.aggregate == Count && (o.scaling.number != "" || slices.ContainsFunc(o.tests(), func(t written) bool { return t.number != "" }))
}

func (o *operand) tests() []written {
	if o.under == nil {
		return []written{o.test}
	}
	return []written{o.test, *o.under}
}

// numbers names those that a count uses, once each.
func (o *operand) numbers() []string {
	names := []string{"", o.scaling.number}
	for _, test := range o.tests() {
		names = append(names, test.number)
	}
	slices.Sort(names)
	return slices.Compact(names)[1:]
}

// constant is nil if there is no comparison.
func (w *written) constant() *Comparison {
	if w == nil {
		return nil
	}
	return &w.Comparison
}

// readScaling reads: [* or / name].
func (p *parser) readScaling() {
	at := p.mark()
	switch {
	case p.accept("*"):
	case p.accept("/"):
		before, _ := utf8.DecodeLastRuneInString(p.text[:at])
		if p.scaling.divides = true; !unicode.IsSpace(before) || p.mark() == at+1 {
			p.failAt(at, divideWithSpaces)
		}
	case strings.HasSuffix(p.quantity, "/") && p.peekWord() != "":
		p.failAt(at, divideWithSpaces)
	default:
		return
	}
	if !isNumberName(p.peekWord()) {
		p.expected("the name of a number column, as in sum(load * share)")
	}
	p.scaling.number = p.numberName()
	if rest := p.rest(); strings.HasPrefix(rest, "{") {
		p.failAt(p.at, `matchers follow the quantity, as in max(load{feeder="17"} / rating)`)
	} else if strings.HasPrefix(rest, "*") || strings.HasPrefix(rest, "/") {
		p.failAt(p.at, "a quantity takes only one factor or divisor")
	}
}

// numberName gives the plain spelling, with no mark.
func (p *parser) numberName() string {
	word := p.word("a name")
	p.numbersAsWritten = append(p.numbersAsWritten, strings.TrimPrefix(word, inventory.NumberMark))
	return cmp.Or(inventory.ColumnName(strings.TrimPrefix(word, inventory.NumberMark)), word)
}

func isNumberName(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	_, err := strconv.ParseFloat(word, 64)
	return unicode.IsLetter(first) && err != nil && !strings.EqualFold(word, Sum.String())
}

// readLimit reads: constant [* name], or [-]name [* constant].
func (p *parser) readLimit(o Operator) *written {
	at, w := p.mark(), &written{Comparison: Comparison{Operator: o, Limit: 1}}
	if isNumberName(strings.TrimPrefix(p.peekWord(), "-")) {
		if w.Limit, w.number = p.sign(1), p.numberName(); p.accept("*") {
			w.Limit *= p.number()
		}
	} else if w.Limit = p.number(); p.atFactorName() {
		p.require("*")
		w.number = p.numberName()
	}
	switch size := math.Abs(w.Limit); {
	case w.number == "":
	case strings.HasPrefix(p.rest(), "("):
		p.failAt(at, compareByDifference)
	case size < leastFactor || size > mostFactor:
		p.failAt(at, "the size of a factor must be from %g to %g", leastFactor, mostFactor)
	}
	return w
}

func (p *parser) atFactorName() bool {
	ahead := p.scanner
	return ahead.accept("*") && isNumberName(ahead.peekWord())
}

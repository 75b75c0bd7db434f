package query

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"halden.example/bracket/internal/base/contain"
)

const (
	maxTextBytes = 4096
	maxMatchers  = 32
	maxByLabels  = 4
	// Factors of this size keep every product finite.
	leastFactor, mostFactor = 1e-9, 1e9
)

const compareByDifference = "a limit is a number; to compare two sums, subtract one, as in sum(load) - 2 * sum(solar) > 0"

var (
	aggregateNames = []string{Count: "count", Sum: "sum", Avg: "avg", Min: "min", Max: "max", TopK: "topk", BottomK: "bottomk", Quantile: "quantile", Spread: "spread"}
	operatorNames  = []string{Above: ">", AtLeast: ">=", Below: "<", AtMost: "<="}
)

func (a Aggregate) String() string { return aggregateNames[a] }

func (o Operator) String() string { return operatorNames[o] }

// statement is a query as written, before any name in it has been looked up.
type statement struct {
	operands []operand
	by       []string
	decision *written
	// numbersAsWritten has each name of a number, before it was given its plain spelling.
	numbersAsWritten []string
}

// operand is one aggregate. Only a combination has several, or a factor other than 1.
type operand struct {
	aggregate Aggregate
	rank      Rank
	quantity  string
	matchers  []matcher
	scaling   scaling
	test      written
	under     *written
	// scaled says that a factor was written.
	factor float64
	scaled bool
}

func (st *statement) isCombination() bool {
	return len(st.operands) > 1 || st.operands[0].scaled || st.operands[0].factor != 1
}

// matcher is one condition between the braces.
type matcher struct {
	label, symbol, value string
	// character is where the value begins in the query.
	character int
}

func (m *matcher) isPattern() bool { return strings.HasSuffix(m.symbol, "~") }

// HasPattern reports whether a query matches any label against a pattern.
func HasPattern(text string) bool {
	st, err := parse(text)
	return err == nil && slices.ContainsFunc(st.operands, func(o operand) bool {
		return slices.ContainsFunc(o.matchers, func(m matcher) bool { return m.isPattern() })
	})
}

func (m *matcher) negated() bool { return strings.HasPrefix(m.symbol, "!") }

type parser struct {
	scanner
	statement
	// operand is the one being read, and ownBy its by clause.
	operand
	ownBy []string
}

// parse reads: [-] operand { + or - operand } [comparison] [by (labels)].
// A by clause after the last operand is for them all. Otherwise each must have the same.
func parse(text string) (_ *statement, err error) {
	defer contain.Panic("parsing the query", &err)
	if !utf8.ValidString(text) {
		return nil, mistake(CodeMalformed, "malformed query: it is not UTF-8")
	}
	p := &parser{scanner: scanner{text: text}}
	for sign := p.sign(1); sign != 0; sign = p.sign(0) {
		p.readOperand(sign)
	}
	at := p.mark()
	p.decision = p.comparison()
	p.refuseRankDecision(at)
	if p.readBy(); strings.HasPrefix(p.rest(), "/") {
		p.refuseDivision()
	} else if p.decision != nil && strings.HasPrefix(p.rest(), "*") {
		p.failAt(p.mark(), compareByDifference)
	}
	if p.by = p.ownBy; p.rest() != "" {
		p.expected("by (label), one of >, >=, < and <=, or the end")
	}
	if p.isCombination() && slices.ContainsFunc(p.operands, func(o operand) bool { return o.aggregate != Sum }) {
		p.failAt(0, "only sums can be added, subtracted and scaled%s", p.adviseOnCombination())
	}
	return &p.statement, p.err
}

func (p *parser) refuseDivision() {
	at := p.mark()
	if p.accept("/"); p.atNumber() {
		p.failAt(at, "to divide, write a factor, as in 0.001 * sum(load)")
	}
	p.failAt(at, "a ratio cannot be asked; ask for each part, or compare it with a limit by subtracting, as in sum(load) - 0.9 * sum(head) > 0")
}

func (p *parser) atNumber() bool {
	word := p.peekWord()
	return word != "" && strings.ContainsAny(word[:1], "+-.0123456789")
}

func (p *parser) sign(otherwise float64) float64 {
	if p.accept("+") {
		return 1
	} else if p.accept("-") {
		return -1
	}
	return otherwise
}

// readOperand reads: [factor *] aggregate [by (labels)] ( [rank ,] quantity [{matchers}] [test] ) [by (labels)] [* factor] [by (labels)].
func (p *parser) readOperand(sign float64) {
	at := p.mark()
	if len(p.operands) == maxOperands {
		p.failAt(at, "a query takes at most %d sums", maxOperands)
	}
	p.operand, p.ownBy = operand{factor: sign}, nil
	if p.atNumber() {
		p.readFactor()
		p.require("*")
	}
	p.readAggregate()
	p.readBy()
	p.require("(")
	p.readRank()
	p.readSelector()
	p.readTest()
	p.require(")")
	p.readBy()
	if !p.scaled && p.accept("*") {
		p.readFactor()
		p.readBy()
	}
	last := !strings.HasPrefix(p.rest(), "+") && !strings.HasPrefix(p.rest(), "-")
	if len(p.operands) > 0 && !slices.Equal(p.by, p.ownBy) && (p.by != nil || !last) {
		p.failAt(at, "write by once at the end, or the same on every sum")
	}
	p.operands, p.by = append(p.operands, p.operand), p.ownBy
}

func (p *parser) readFactor() {
	at := p.mark()
	if p.factor, p.scaled = p.factor*p.number(), true; math.Abs(p.factor) < leastFactor || math.Abs(p.factor) > mostFactor {
		p.failAt(at, "the size of a factor must be from %g to %g", leastFactor, mostFactor)
	}
}

func (p *parser) readAggregate() {
	at := p.mark()
	word := p.word("count, sum, avg, min, max, topk, bottomk, quantile or spread")
	i := slices.Index(aggregateNames, strings.ToLower(word))
	if i < 0 {
		p.failAt(at, "unknown aggregate %.40q%s", word, cmp.Or(p.rankHint(word), hint(word, aggregateNames)))
		return
	}
	p.aggregate = Aggregate(i)
}

func (p *parser) readBy() {
	if !strings.EqualFold(p.peekWord(), "by") {
		return
	}
	if p.ownBy != nil {
		p.failAt(p.at, "a query takes one by clause")
	}
	p.word("by")
	p.require("(")
	for more := true; more; more = p.accept(",") {
		if len(p.ownBy) == maxByLabels {
			p.failAt(p.at, "by takes at most %d labels", maxByLabels)
		}
		p.ownBy = append(p.ownBy, p.word("a label"))
	}
	p.require(")")
}

func (p *parser) readSelector() {
	if p.atQuote() {
		p.quantity = p.quoted(false)
	} else {
		p.quantity = p.word("a quantity")
	}
	if p.accept("{") {
		p.readMatchers()
	}
	at := p.mark()
	if p.readScaling(); p.aggregate == Spread && p.scaling.number != "" {
		p.failAt(at, "a spread takes no factor or divisor; ask for the max and the min")
	}
}

// readMatchers reads what follows an opening brace.
func (p *parser) readMatchers() {
	for p.err == nil && !p.accept("}") {
		if len(p.matchers) == maxMatchers {
			p.failAt(p.at, "a selector takes at most %d matchers", maxMatchers)
		}
		p.matchers = append(p.matchers, p.matcher())
		if !p.accept(",") && !strings.HasPrefix(p.rest(), "}") {
			p.expected(`"," or "}"`)
		}
	}
}

func (p *parser) matcher() matcher {
	m := matcher{label: p.word("a label")}
	for _, symbol := range [...]string{"=~", "!~", "!=", "="} {
		if p.accept(symbol) {
			m.symbol = symbol
			break
		}
	}
	if m.symbol == "" {
		p.expected("=, !=, =~ or !~")
	}
	m.character = p.character(p.mark())
	m.value = p.quoted(m.isPattern())
	return m
}

func (p *parser) readTest() {
	at := p.mark()
	test := p.comparison()
	switch {
	case p.aggregate == Count && test == nil:
		p.expected("a comparison with >, >=, < or <=, as in count(temperature > 95)")
	case p.aggregate == Count:
		p.test = *test
		p.readOtherSide()
	case test != nil && p.aggregate.Lists():
		p.failAt(at, "only count compares each sensor; to see the sensors that pass, ask for the count with list")
	case test != nil:
		p.failAt(at, "only count compares each sensor; to test the %s, write the comparison after the parentheses", p.aggregate)
	}
}

// readOtherSide reads the rest of a range, as in count(voltage < 207 or > 253).
func (p *parser) readOtherSide() {
	if !strings.EqualFold(p.peekWord(), "or") {
		return
	}
	at := p.mark()
	p.word("or")
	if p.under = p.comparison(); p.under == nil {
		p.expected("a second comparison, as in count(voltage < 207 or > 253)")
		return
	}
	if p.test.Operator >= Below {
		p.test, *p.under = *p.under, p.test
	}
	if p.test.Operator >= Below || p.under.Operator < Below || p.under.number+p.test.number == "" && p.under.Cut() >= p.test.Cut() {
		p.failAt(at, "the two comparisons must leave a range between them, as in count(voltage < 207 or > 253)")
	}
}

func (p *parser) comparison() *written {
	for _, o := range [...]Operator{AtLeast, Above, AtMost, Below} {
		if p.accept(o.String()) {
			if strings.EqualFold(p.peekWord(), Sum.String()) {
				p.failAt(p.mark(), compareByDifference)
			}
			return p.readLimit(o)
		}
	}
	return nil
}

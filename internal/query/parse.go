package query

import (
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	maxTextBytes = 4096
	maxMatchers  = 32
)

var (
	aggregateNames = []string{Count: "count", Sum: "sum", Avg: "avg", Min: "min", Max: "max"}
	operatorNames  = []string{Above: ">", AtLeast: ">=", Below: "<", AtMost: "<="}
)

func (a Aggregate) String() string { return aggregateNames[a] }

func (o Operator) String() string { return operatorNames[o] }

// statement is a query as written, before any name in it has been looked up.
type statement struct {
	aggregate Aggregate
	quantity  string
	matchers  []matcher
	test      Comparison
	by        string
	decision  *Comparison
}

// matcher is one condition between the braces.
type matcher struct {
	label, symbol, value string
	// character is where the value begins in the query.
	character int
}

func (m *matcher) isPattern() bool { return strings.HasSuffix(m.symbol, "~") }

func (m *matcher) negated() bool { return strings.HasPrefix(m.symbol, "!") }

type parser struct {
	scanner
	statement
}

// parse reads: aggregate [by (label)] ( quantity [{matchers}] [comparison] ) [by (label)] [comparison].
func parse(text string) (*statement, error) {
	if !utf8.ValidString(text) {
		return nil, mistake(CodeMalformed, "malformed query: it is not UTF-8")
	}
	p := &parser{scanner: scanner{text: text}}
	p.readAggregate()
	p.readBy()
	p.require("(")
	p.readSelector()
	p.readTest()
	p.require(")")
	p.readBy()
	p.decision = p.comparison()
	p.readBy()
	if p.rest() != "" {
		p.expected("by (label), one of >, >=, < and <=, or the end")
	}
	return &p.statement, p.err
}

func (p *parser) readAggregate() {
	at := p.mark()
	word := p.word("count, sum, avg, min or max")
	i := slices.Index(aggregateNames, strings.ToLower(word))
	if i < 0 {
		p.failAt(at, "unknown aggregate %.40q%s", word, hint(word, aggregateNames))
		return
	}
	p.aggregate = Aggregate(i)
}

func (p *parser) readBy() {
	if !strings.EqualFold(p.peekWord(), "by") {
		return
	}
	if p.by != "" {
		p.failAt(p.at, "a query takes one by clause")
	}
	p.word("by")
	p.require("(")
	p.by = p.word("a label")
	if p.accept(",") {
		p.failAt(p.at-1, "by takes one label")
	}
	p.require(")")
}

func (p *parser) readSelector() {
	if p.atQuote() {
		p.quantity = p.quoted(false)
	} else {
		p.quantity = p.word("a quantity")
	}
	if !p.accept("{") {
		return
	}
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
	case test != nil:
		p.failAt(at, "only count compares each sensor; to test the %s, write the comparison after the parentheses", p.aggregate)
	}
}

func (p *parser) comparison() *Comparison {
	for _, o := range [...]Operator{AtLeast, Above, AtMost, Below} {
		if p.accept(o.String()) {
			return &Comparison{Operator: o, Limit: p.number()}
		}
	}
	return nil
}

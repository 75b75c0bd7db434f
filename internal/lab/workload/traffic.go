package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
)

// hotPart is the label value that scripts ask about most. Those after it get ever less attention.
const hotPart = 17

const operators = 40

// ScriptPrefix begins the name of a client that repeats one question.
const ScriptPrefix = "script-"

// traffic draws queries that arrive independently, most from scripts and a few from operators.
func traffic(g *grid, o Options, random *rand.Rand) []Query {
	scripts := make([]Query, g.scripts)
	for i := range scripts {
		scripts[i].Request = g.request(random, true)
		scripts[i].Client = ScriptPrefix + strconv.Itoa(i)
	}
	queries := make([]Query, 0, int(o.QPS*o.Duration.Seconds()*1.01))
	for at := 0.0; at < o.Duration.Seconds(); at += random.ExpFloat64() / o.QPS {
		q := scripts[random.IntN(len(scripts))]
		if random.Float64() < g.novelShare {
			name := operatorName(random)
			q.Request = g.request(random, false)
			q.Client = name
		}
		q.At = time.Duration(at*1000) * time.Millisecond
		queries = append(queries, q)
	}
	return queries
}

func operatorName(random *rand.Rand) string {
	return "operator-" + strconv.Itoa(random.IntN(operators))
}

// request draws a question. Its selector is read off a real sensor, so it never matches nothing.
func (g *grid) request(random *rand.Rand, skewed bool) api.Request {
	t := g.topic(random)
	f := g.family(t.quantity)
	sample := member{f, random.IntN(g.count(f))}
	if skewed && len(t.by) > 0 {
		l := f.label(t.by[0])
		rank := int(logUniform(random, span(1, float64(g.parts(l)+1)))) - 1
		sample = g.memberIn(sample, l, (hotPart+rank)%g.parts(l))
	}
	return g.requestAbout(random, t, sample)
}

func (f *family) label(name string) label {
	return f.labels[slices.IndexFunc(f.labels, func(l label) bool { return l.name == name })]
}

// requestAbout draws a question of the topic that includes the given sensor.
func (g *grid) requestAbout(random *rand.Rand, t *topic, sample member) api.Request {
	size := float64(g.count(sample.family))
	var matchers []string
	for _, name := range t.by {
		l := sample.family.label(name)
		size /= float64(g.parts(l))
		matchers = append(matchers, fmt.Sprintf(`%s="%d"`, name, g.labelValue(sample, l)))
	}
	text := t.quantity
	if len(matchers) > 0 {
		text += "{" + strings.Join(matchers, ",") + "}"
	}
	accuracy := logUniform(random, t.accuracy)
	switch t.aggregate {
	case "count":
		text += fmt.Sprintf(" %s %.0f", t.operator, uniform(random, t.threshold))
		accuracy = math.Round(accuracy * size)
	case "sum":
		accuracy = math.Ceil(accuracy * max(1, size))
	default:
		accuracy = math.Ceil(accuracy*10) / 10
	}
	return api.Request{Query: t.aggregate + "(" + text + ")", Accuracy: api.Within(accuracy), DeadlineMs: t.deadlineMs}
}

// memberIn returns the next sensor from m onwards that has the label value, or m if none has.
func (g *grid) memberIn(m member, l label, value int) member {
	count := g.count(m.family)
	for i := range count {
		if next := (member{m.family, (m.n + i) % count}); g.labelValue(next, l) == value {
			return next
		}
	}
	return m
}

func (g *grid) topic(random *rand.Rand) *topic {
	var chosen *topic
	var total float64
	for i := range g.topics {
		t := &g.topics[i]
		if total += t.weight; random.Float64()*total < t.weight {
			chosen = t
		}
	}
	return chosen
}

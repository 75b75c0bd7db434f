package query

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// Sensor d has its accent stored apart.
const spelledSite = "id,quantity,min,max,region\n" +
	"a,q,0,1,north spare\nb,q,0,1,north spares\nc,q,0,1,Süd\nd,q,0,1,Ko\u0308ln\ne,q,0,1,1.5\nf,q,0,1,125\ng,q,0,1,plant\\north\n"

func spelledCatalog() *Catalog {
	return NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(spelledSite))))
}

func TestValuesAreReadAsTheyWereMeant(t *testing.T) {
	c := spelledCatalog()
	for matcher, want := range map[string]string{
		`=~".*\bspare\b.*"`:    "a",
		`=~".*\\bspare\\b.*"`:  "a",
		"=~`.*\\bspare\\b.*`":  "a",
		`=~"1\x2e5"`:           "e",
		`="S\xc3\xbcd"`:        "c",
		`="S\303\274d"`:        "c",
		`="S\u00fcd"`:          "c",
		"!=\"Su\u0308d\"":      "abdefg",
		"=~\"Su\u0308.*\"":     "c",
		`="Köln"`:              "d",
		`=~"K.ln"`:             "d",
		`=~"Köln|Süd|Ost"`:     "cd",
		`!~"^(Köln|Süd|125)$"`: "abeg",
		`=~"\w+"`:              "cdf",
		`=~"S\W.*|125"`:        "f",
		`=~"S\b.*|125"`:        "f",
		`=~"[a-zA-Z0-9]+"`:     "f",
		`=~"(?i)süd"`:          "c",
		`=~"süd|Süd"`:          "c",
		"=`plant\\north`":      "g",
		`="plant\\north"`:      "g",
	} {
		if got := members(c, mustResolve(t, c, "sum(q{region"+matcher+"})")); got != want {
			t.Errorf("region%s selects %s, want %s", matcher, got, want)
		}
	}
}

func TestValueThatPlainlyMeansAnotherIsRefused(t *testing.T) {
	c := spelledCatalog()
	for _, m := range []struct{ matcher, code, message string }{
		{`!="süd"`, CodeNoMatch, `did you mean "Süd"?`},
		{`!="SÃ¼d"`, CodeNoMatch, `did you mean "Süd"?`},
		{`!="125\u200b"`, CodeNoMatch, `did you mean "125"?`},
		{`=~"125| Süd"`, CodeNoMatch, `did you mean "Süd"?`},
		{`!="125|Süd"`, CodeNoMatch, "a pattern takes =~ or !~"},
		{`!="S\xfcd"`, CodeMalformed, "not UTF-8"},
		{`!="S\ufffdd"`, CodeMalformed, "send the query as UTF-8"},
		{`!="plant\north"`, CodeMalformed, `character 15: the value has the invisible character '\n'`},
		{`!~"north\u00a0.*"`, CodeMalformed, `invisible character '\u00a0'`},
		{`=~"(.{1000}x)?` + strings.Repeat(".{0,1000}", 20) + `"`, CodeSelectorTooSlow, "too large"},
		{`=~"(?i)` + strings.Repeat(`[B-\x{1E942}]`, 100) + `"`, CodeSelectorTooSlow, "too large"},
	} {
		_, err := c.Resolve("sum(q{region"+m.matcher+"})", false)
		checkMistake(t, err, m.code, m.message)
	}
}

func TestPatternsMatchAsPackageRegexpDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(most int, from ...string) (text string) {
		for range 1 + random.IntN(most) {
			text += from[random.IntN(len(from))]
		}
		return text
	}
	values := []string{""}
	for range 200 {
		values = append(values, pick(5, "a", "b", "B", "1", "-", "\n", "€"))
	}
	for range 3000 {
		text := pick(7, "a", "b", "1", "-", "€", ".", "|", "|", "*", "+", "?", "{2}", "(a|b1)", "(|-)", "[ab]", "[^a]", `\d`, `\w`, `\W`, `\b`, `\B`, "^", "$", "(?i)", "(?m)")
		tree, err := parsePattern(&matcher{value: text}, &meter{pause: neverPause})
		if err != nil {
			continue
		}
		twin, listed := regexp.MustCompile(`^(?s:`+text+`)$`), names(tree)
		a := testtool.MustGet(newAutomaton(tree, &meter{pause: neverPause}))
		for i, value := range values {
			if i == len(values)/2 {
				a.forget()
			}
			want := twin.MatchString(value)
			if testtool.MustGet(a.matches(value)) != want || listed != nil && slices.Contains(listed, value) != want {
				t.Fatalf("%s on %q should give %v; its names are %q", text, value, want, listed)
			}
		}
	}
}

func alternatives(count int, form string) string {
	all := make([]string, count)
	for i := range all {
		all[i] = fmt.Sprintf(form, 97*i)
	}
	return strings.Join(all, "|")
}

func TestListOfNamesIsALookUp(t *testing.T) {
	c, pauses := gridCatalog(t, 100_000, risingLimits), 0
	r := &api.Request{Query: `sum(q{id=~"` + alternatives(500, "s%d") + `"})`, Accuracy: api.Within(1), DeadlineMs: 20}
	q, err := c.CheckPausing(r, func(time.Duration) error { pauses++; return nil })
	if err != nil || len(q.Sets[0].Members) != 500 || !slices.IsSorted(q.Sets[0].Members) || pauses > 2 {
		t.Errorf("paused %d times, with error %v", pauses, err)
	}
}

func TestPatternEndsWhenAPauseFailsAndCanBeTriedAgain(t *testing.T) {
	c, pauses, late := gridCatalog(t, 20_000, risingLimits), 0, errors.New("late")
	r := &api.Request{Query: `sum(q{id=~"` + alternatives(100, ".*s%d.*") + `"})`, Accuracy: api.Within(1), DeadlineMs: 20}
	_, err := c.CheckPausing(r, func(time.Duration) error {
		if pauses++; pauses >= 5 {
			return late
		}
		return nil
	})
	if !errors.Is(err, late) || pauses != 5 {
		t.Errorf("got %v after %d pauses", err, pauses)
	}
	if _, err := c.Check(r); err != nil {
		t.Error(err)
	}
}

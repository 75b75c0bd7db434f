package query

import (
	"regexp"
	"strings"
	"testing"
	"unicode"

	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestWordClassesKnowEveryScriptWhereverTheyStand(t *testing.T) {
	c := NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(
		"id,quantity,min,max,site\na,load,0,1,Nord\nb,load,0,1,Süd\nc,load,0,1,Øst\nd,load,0,1,a-z\ne,load,0,1,\\w]\n"))))
	for pattern, want := range map[string]string{
		"`[^\\W_]+`": "abc", "`[^\\W\\d]+`": "abc", "`Nord|.*[\\W_].*`": "ade", "`\\w[A-Za-z0-9_]+`": "ac", "`[\\w-]+`": "abcd",
		"`[^\\Wü]+`": "ac", "`\\Q\\w\\E]`": "e", "`\\\\w]`": "e", "`[]\\w\\\\]+`": "abce", "`[[:upper:]\\W]\\w+`": "ab", `"[a\x2dz]+"`: "d",
	} {
		got := ""
		if q, err := c.Resolve("sum(load{site=~"+pattern+"})", false); err == nil {
			for _, sensor := range q.Sets[0].Members {
				got += c.Inventory().List()[sensor].ID
			}
		}
		if got != want {
			t.Errorf("%s takes %q, not %q", pattern, got, want)
		}
	}
}

func TestEveryCharacterIsOfAWordOrNot(t *testing.T) {
	word, other := regexp.MustCompile("["+wordItems+"]"), regexp.MustCompile("["+nonWordItems+"]")
	for r := range rune(unicode.MaxRune + 1) {
		if isWord := kindOf(r) == 'a'; word.MatchString(string(r)) != isWord || other.MatchString(string(r)) == isWord {
			t.Fatalf("%U is in the wrong class", r)
		}
	}
}

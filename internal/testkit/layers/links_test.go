package layers

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryTypeThatCrossesALinkCanGrowAndIsRecorded(t *testing.T) {
	var recorded []string
	for _, name := range filesEndingIn(t, ".txt") {
		if strings.Contains(name, "/testdata/links/") {
			structs, _, _ := strings.Cut(read(name), "\n")
			recorded = append(recorded, strings.Fields(structs)...)
		}
	}
	types, directive := 0, regexp.MustCompile(`(?m)^//msgp:(var)?tuple (.*)`)
	for _, name := range filesEndingIn(t, ".go") {
		for _, match := range directive.FindAllStringSubmatch(read(name), -1) {
			if match[1] == "" {
				t.Errorf("%s: %s cannot gain fields: use msgp:vartuple", name, match[2])
			}
			for of := range strings.FieldsSeq(match[2]) {
				types++
				if !slices.Contains(recorded, path.Base(path.Dir(name))+"."+of) {
					t.Errorf("%s: %s is in no recording: give its message to linktest.Check", name, of)
				}
			}
		}
	}
	if types == 0 {
		t.Fatal("no types were found")
	}
}

func TestStreamsBetweenServersCarryTypesThatCanGrow(t *testing.T) {
	// These frame such types by themselves.
	raw := []string{"internal/transport/peer/typed.go", "internal/server/peers.go", "internal/cluster/server.go"}
	opens := regexp.MustCompile(`(?i)(mesh|\bm)\.Stream\(`)
	for _, name := range filesEndingIn(t, ".go") {
		if !strings.HasSuffix(name, "_test.go") && opens.MatchString(read(name)) != slices.Contains(raw, name) {
			t.Errorf("%s: only %v open streams of bare bytes: use peer.Typed", name, raw)
		}
	}
}

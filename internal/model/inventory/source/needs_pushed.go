package source

import (
	"regexp"
	"slices"

	"halden.example/bracket/internal/model/wire"
)

var (
	choiceInPath = regexp.MustCompile(`\[[^\]]*=[^\]]*\]`)
	// Tasmota numbers the thermometers that it can find, as in DS18B20-2.
	placeInPath = regexp.MustCompile(`(^|[.-])\d+(\.|$)`)
)

func givesPlace(path string) bool {
	return placeInPath.MatchString(choiceInPath.ReplaceAllString(path, ""))
}

func (t Topic) needs(wire.Spec) (needs []Need) {
	if t.TimeField == "" {
		needs = append(needs, Need{Risk: "a message that was queued, or sent again, may seem new", Option: "time=FIELD", Fact: PromptDelivery})
	}
	if slices.ContainsFunc([]string{t.Field, t.TimeField, t.QualityField}, givesPlace) {
		needs = append(needs, Need{Risk: "a place in a list may hold another tag", Option: "json=LIST[id=NAME].FIELD", Fact: FixedPlaces})
	}
	return needs
}

func (m Metric) needs(wire.Spec) []Need {
	if m.NeedsStamps {
		return nil
	}
	return []Need{{Risk: "a payload whose metrics have no timestamps may seem new after a queue", Option: "stamps=use", Fact: PromptDelivery}}
}

// A key needs nothing, since its station sees the lines and the twins that would leave it in doubt.
func (Key) needs(wire.Spec) []Need { return nil }

func (Linked) needs(wire.Spec) []Need { return nil }

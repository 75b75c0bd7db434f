package api

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// Most replies have no lists, and encoding/json takes longer over their empty fields than over the rest.

// quickJSON returns the bytes that encoding/json would give, or nil unless the reply is such a one.
func (r *Reply) quickJSON() []byte {
	lists := len(r.Blockers) + len(r.BlockedStations) + len(r.OutOfRange) + len(r.Groups) + len(r.Certain) + len(r.Possible) + len(r.Skipped) + len(r.Explain) + len(r.Listed)
	if lists+len(r.Query) > 0 || r.Reachable != nil || r.Waits != nil || !isUsual(r.Low) || !isUsual(r.High) || !isUsual(r.Cost) ||
		slices.ContainsFunc([]string{string(r.Status), string(r.Reason), string(r.Verdict), r.Unit, r.ID}, needsEscape) {
		return nil
	}
	b := append(append(make([]byte, 0, 320), `{"status":"`...), r.Status...)
	if r.Reason != "" {
		b = append(append(b, `","reason":"`...), r.Reason...)
	}
	if r.Verdict != "" {
		b = append(append(b, `","verdict":"`...), r.Verdict...)
	}
	b = append(appendUsual(append(b, `","low":`...), r.Low), `,"high":`...)
	b = append(appendUsual(b, r.High), `,"unit":"`...)
	b = append(append(b, r.Unit...), `","sensors":`...)
	b = append(strconv.AppendInt(b, int64(r.Sensors), 10), `,"unreachable":`...)
	b = append(strconv.AppendInt(b, int64(r.Unreachable), 10), `,"probed":`...)
	b = append(strconv.AppendInt(b, int64(r.Probed), 10), `,"version":`...)
	b = append(strconv.AppendUint(b, r.Version, 10), `,"inventory_version":`...)
	b = append(strconv.AppendUint(b, r.InventoryVersion, 10), `,"cost":`...)
	if b = appendUsual(b, r.Cost); r.ID != "" {
		b = append(append(append(b, `,"id":"`...), r.ID...), '"')
	}
	if r.InstantMs != 0 {
		b = strconv.AppendInt(append(b, `,"instant_ms":`...), r.InstantMs, 10)
	}
	if r.InstantAgeMs != 0 {
		b = strconv.AppendInt(append(b, `,"instant_age_ms":`...), r.InstantAgeMs, 10)
	}
	return append(strconv.AppendInt(append(b, `,"sample_age_ms":`...), r.SampleAgeMs, 10), '}')
}

// isUsual holds for a number with no negative exponent, which encoding/json writes in a way of its own.
func isUsual(v float64) bool { return v == 0 || math.Abs(v) >= 1e-6 && !math.IsInf(v, 0) }

func appendUsual(b []byte, v float64) []byte {
	if math.Abs(v) >= 1e21 {
		return strconv.AppendFloat(b, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(b, v, 'f', -1, 64)
}

func needsEscape(text string) bool {
	return strings.ContainsFunc(text, func(c rune) bool {
		return c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&'
	})
}

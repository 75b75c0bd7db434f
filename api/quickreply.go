package api

import (
	"math"
	"strconv"
	"strings"
)

// Most replies are answers with no lists, and encoding/json takes longer over their empty fields than over the rest.

// quickJSON returns the bytes that encoding/json would give, or nil unless the reply is such an answer.
func (r *Reply) quickJSON() []byte {
	lists := len(r.Blockers) + len(r.BlockedStations) + len(r.OutOfRange) + len(r.Groups) + len(r.Certain) + len(r.Possible) + len(r.Skipped) + len(r.Explain) + len(r.Listed)
	if r.Status != Answer || lists+len(r.Query)+len(r.Reason)+len(r.Verdict) > 0 || r.Reachable != nil ||
		!needsNoExponent(r.Low) || !needsNoExponent(r.High) || !needsNoExponent(r.Cost) || !needsNoEscape(r.Unit) || !needsNoEscape(r.ID) {
		return nil
	}
	b := append(make([]byte, 0, 320), `{"status":"answer","low":`...)
	b = append(strconv.AppendFloat(b, r.Low, 'f', -1, 64), `,"high":`...)
	b = append(strconv.AppendFloat(b, r.High, 'f', -1, 64), `,"unit":"`...)
	b = append(append(b, r.Unit...), `","sensors":`...)
	b = append(strconv.AppendInt(b, int64(r.Sensors), 10), `,"unreachable":`...)
	b = append(strconv.AppendInt(b, int64(r.Unreachable), 10), `,"probed":`...)
	b = append(strconv.AppendInt(b, int64(r.Probed), 10), `,"version":`...)
	b = append(strconv.AppendUint(b, r.Version, 10), `,"inventory_version":`...)
	b = append(strconv.AppendUint(b, r.InventoryVersion, 10), `,"cost":`...)
	if b = strconv.AppendFloat(b, r.Cost, 'f', -1, 64); r.ID != "" {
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

func needsNoExponent(v float64) bool { return v == 0 || math.Abs(v) >= 1e-6 && math.Abs(v) < 1e21 }

func needsNoEscape(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool {
		return c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&'
	})
}

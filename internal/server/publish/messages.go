package publish

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
)

// message is a reading as MQTT carries it. One that is unknown has null bounds, and no expiry.
type message struct {
	Question  string      `json:"question,omitempty"`
	Group     string      `json:"group,omitempty"`
	State     api.State   `json:"state"`
	Cause     board.Cause `json:"cause,omitempty"`
	Verdict   api.Verdict `json:"verdict,omitempty"`
	Low       *float64    `json:"low"`
	High      *float64    `json:"high"`
	Unit      string      `json:"unit,omitempty"`
	AgeMs     int64       `json:"age_ms,omitempty"`
	ExpiresMs int64       `json:"expires_ms,omitempty"`
	Query     string      `json:"query,omitempty"`
}

// payload is given a wall time from no later than now, so that a pause between the two only brings the expiry forward.
func payload(p board.Point, r board.Reading, now clock.Time, wall time.Time) []byte {
	m := message{Question: p.Question, Group: p.Group, State: r.State, Cause: r.Cause, Verdict: r.Verdict, Unit: r.Unit, Query: r.Query}
	if r.State != api.StateUnknown {
		m.Low, m.High = &r.Low, &r.High
		m.AgeMs, m.ExpiresMs = now.Sub(r.Instant).Milliseconds()+1, wall.Add(r.Until.Sub(now)).UnixMilli()
	}
	text, _ := json.Marshal(m) //nolint:errchkjson // The bounds came as JSON, so they are finite.
	return text
}

func topicOf(prefix string, p board.Point) string {
	if p.Group == "" {
		return prefix + "/" + level(p.Question)
	}
	return prefix + "/" + level(p.Question) + "/" + level(p.Group)
}

// level escapes what would make another level or a wildcard, or have a broker end the connection.
func level(name string) string {
	var escaped strings.Builder
	for _, r := range name {
		if unicode.IsGraphic(r) && !strings.ContainsRune("/+#%", r) {
			escaped.WriteRune(r)
			continue
		}
		for _, b := range []byte(string(r)) {
			fmt.Fprintf(&escaped, "%%%02X", b)
		}
	}
	return escaped.String()
}

package publish

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/testkit/testtool"
)

func pointsOf(text string, addressed bool) string {
	rows, err := ReadPoints(strings.NewReader(text), addressed)
	if err != nil {
		return err.Error()
	}
	var all []string
	for _, r := range rows {
		all = append(all, fmt.Sprint(r.Question, "/", r.Group, "@", r.Unit, ":", r.Address))
	}
	return strings.Join(all, " ")
}

func TestPointsAsPeopleSaveThem(t *testing.T) {
	for _, text := range []string{
		"question,group,address\ntotal,,0\nfeeders,017,1000\n",
		"\ufeffSCADA points;;\r\n\r\nAddress;Question ;Group;Note\r\n0;total;;a, b\r\n;;;\r\n1000,00; feeders\u00a0;'017\r\n",
		"Question\tGroup\tAddress\tUnit ID\rtotal\t\t0x0\t1\r\"feeders\"\t017\t0x3E8\t",
	} {
		if got := pointsOf(text, true); got != "total/@1:0 feeders/017@1:1000" {
			t.Errorf("%q gave %s", text, got)
		}
	}
	if got := pointsOf("question\ntotal\n", false); got != "total/@0:0" {
		t.Errorf("for MQTT alone, got %s", got)
	}
}

func TestMistakesInPointsAreNamed(t *testing.T) {
	const header = "question,group,address,unit_id\n"
	for text, want := range map[string]string{
		header + "a,,16\nb,,0\nc,,9\n":    "line 2: address 16 overlaps the point on line 4, which takes the registers 9 to 16",
		header + "a,,0\nb,,0,2\nc,,0,2":   "line 4: address 0 overlaps the point on line 3",
		header + "a,,65529\n":             "line 2: address is \"65529\"; it must be a whole number from 0 to 65528",
		header + "a,,\n":                  "line 2: address is \"\"",
		header + "a,,1.5\n":               "line 2: address is",
		header + "a,,1.000\n":             "1.000",
		header + "a,,0,248\n":             "line 2: unit_id is",
		header + ",17,0\n":                "line 2: question is empty",
		header + "a,b,c,0,1\n":            "line 2: the header has 4 columns but this row has 5",
		header + "a,M\xfchle,0\n":         "is not UTF-8",
		header:                            "no points",
		"question,group\na,\n":            "must include question, address",
		"question,address,Address\na,0,8": "line 1: there are two columns named address",
	} {
		if got := pointsOf(text, true); !strings.Contains(got, want) {
			t.Errorf("%q gave %s", text, got)
		}
	}
}

func TestOnlyNamedMastersMayRead(t *testing.T) {
	if o := testtool.MustGet(NewOutlet(":502", nil)); o.address != "127.0.0.1:502" {
		t.Errorf("with no master named, it listens on %s", o.address)
	}
	if _, err := NewOutlet("0.0.0.0:502", nil); err == nil {
		t.Error("it listens to all, with no master named")
	}
	if _, err := NewOutlet(":502", []string{"scada.example"}); err == nil {
		t.Error("a name was taken for an address")
	}
	r := newRegisters(testtool.MustGet(NewOutlet(":502", []string{"192.0.2.7", "198.51.100.0/24"})), NewFollower(nil, []Row{{Unit: 1}}))
	for master, allowed := range map[string]bool{"192.0.2.7:1": true, "[::ffff:198.51.100.9]:1": true, "[::1]:1": true, "192.0.2.8:1": false, "": false} {
		if response := r.respond(master, 255, []byte{readHolding, 0, 0, 0, 8}); (response[0] == readHolding) != allowed {
			t.Errorf("%s got %v", master, response)
		}
	}
}

func TestBrokerURLs(t *testing.T) {
	for url, want := range map[string]string{
		"mqtt://b.example":                     "b.example:8883 false bracket",
		"mqtt://b.example/grid/?security=none": "b.example:1883 true grid",
		"mqtt://ann:sesame@b.example":          "cannot hold a login",
		"mqtt://b?user=ann&security=none":      "cannot protect",
		"mqtt://b/a/+":                         "wildcards",
		"mqtt://b?retain=1":                    "takes only",
		"b.example:1883":                       "must be mqtt://",
	} {
		b, err := NewBroker(url, "")
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%s %t %s", b.to.Address, b.to.Plain, b.prefix)
		}
		if !strings.Contains(got, want) || strings.Contains(got, "sesame") {
			t.Errorf("%s gave %s", url, got)
		}
	}
	if got := topicOf("b", board.Point{Question: "q", Group: "Süd 1/+#%\n"}); got != "b/q/Süd 1%2F%2B%23%25%0A" {
		t.Errorf("the topic is %s", got)
	}
}

func TestManyQuestionsTakeOneRequest(t *testing.T) {
	var rows []Row
	var statuses []api.StandingStatus
	for i := range fewQuestions + 1 {
		name := fmt.Sprint("q", i)
		rows = append(rows, Row{Block: board.Block{Point: board.Point{Question: name}}, Line: i + 2})
		statuses = append(statuses, api.StandingStatus{
			Standing: api.Standing{Name: name, EveryMs: 60_000}, Reply: &api.Reply{Status: api.Answer, High: float64(i)}, Parts: []api.Part{{State: api.StateAnswered}},
		})
	}
	var paths []string
	var failure error
	f := NewFollower(func(_ context.Context, path string) ([]byte, error) {
		paths = append(paths, path)
		return testtool.MustGet(json.Marshal(map[string]any{"questions": statuses[1:]})), failure
	}, rows)
	testtool.Must(t, f.Poll(t.Context()))
	if err := f.Missing(board.NoQuestion); !slices.Equal(paths, []string{"/v1/questions"}) || !strings.Contains(fmt.Sprint(err), `line 2: there is no standing question named "q0"`) {
		t.Errorf("it asked for %s, and found %v", paths, err)
	}
	failure = errors.New("one lost poll")
	if err := f.Poll(t.Context()); err == nil {
		t.Error("the failure was not reported")
	}
	if reading, _ := f.Read(rows[3].Point); reading.High != 3 {
		t.Errorf("the fourth point is %+v", reading)
	}
}

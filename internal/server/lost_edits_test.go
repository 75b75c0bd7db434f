package server

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

// operator is one administrator of a site.
type operator struct {
	*site
	client *client.Client
}

func (s *site) operator(name string) operator {
	s.t.Helper()
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"`+name+`","role":"admin"}`, &issued)
	return operator{s, s.connect(issued.Secret)}
}

func (s *site) export() (csv string) {
	s.t.Helper()
	s.do(1, "GET /v1/inventory", "", &csv)
	return csv
}

func (o operator) applies(csv string) {
	o.t.Helper()
	o.retires(0, csv)
}

func (o operator) retires(sensors int, csv string) {
	o.t.Helper()
	testtool.Must(o.t, o.callServer(o.client, 1, fmt.Sprint("PUT /v1/inventory?retire=", sensors), csv, nil))
}

func (o operator) isRefused(csv, because string) {
	o.t.Helper()
	before := o.export()
	for _, line := range []string{"PUT /v1/inventory?dry_run=true", "PUT /v1/inventory"} {
		if err := o.callServer(o.client, 1, line, csv, nil); codeOf(err) != "conflict" || !strings.Contains(err.Error(), because) {
			o.t.Errorf("%s gave %v, want a conflict about %q", line, err, because)
		}
	}
	if after := o.export(); after != before {
		o.t.Errorf("a refused file changed\n%s to\n%s", before, after)
	}
}

func withMax(csv, id string, limit int) string {
	return withRow(csv, id, func(row string) string {
		before, after, _ := strings.Cut(row, ",0,")
		_, after, _ = strings.Cut(after, ",")
		return fmt.Sprintf("%s,0,%d,%s", before, limit, after)
	})
}

func without(csv, id string) string { return withRow(csv, id, func(string) string { return "" }) }

func withRow(csv, id string, edit func(row string) string) (edited string) {
	for row := range strings.Lines(csv) {
		if strings.HasPrefix(row, id+",") {
			row = edit(row)
		}
		edited += row
	}
	return edited
}

func TestOldExportUndoesNoEdit(t *testing.T) {
	const addedRow = "d,south,load,,0,10,200,,1,5,,,,2,end\n"
	for undone, edit := range map[string]func(string) string{
		`max of sensor "a"`:     func(csv string) string { return withMax(csv, "a", 20) },
		`max of sensor "b"`:     func(csv string) string { return withMax(csv, "b", 20) },
		`station of sensor "c"`: func(csv string) string { return strings.Replace(csv, "c,south", "c,north", 1) },
		`the row of sensor "c"`: func(csv string) string { return without(csv, "c") },
		`the row of sensor "d"`: func(csv string) string { return csv + addedRow },
	} {
		t.Run(undone, func(t *testing.T) {
			s := newSite(t, 1, false)
			anyone, old := operator{s, s.admin}, s.export()
			anyone.retires(max(0, strings.Count(old, "\n")-strings.Count(edit(old), "\n")), edit(old))
			anyone.isRefused(old, "in version 2: "+undone)
			anyone.isRefused(withMax(old, "b", 30), undone)
			anyone.applies(withMax(s.export(), "b", 30))
		})
	}
}

func TestExportIsAppliedWhereNothingIsLost(t *testing.T) {
	s := newSite(t, 1, false)
	anyone, csv := operator{s, s.admin}, s.export()
	s.do(1, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, nil)
	s.do(1, "PUT /v1/out-of-service/c", `{"reason":"scrapped"}`, nil)
	for _, edit := range []string{"a", "a", "b"} { // The second is a repeat, and the third another draft.
		csv = withMax(csv, edit, 20)
		anyone.applies(csv)
	}
	anyone.retires(1, without(csv, "c"))
	if got := s.export(); strings.Count(got, ",0,20,") != 2 || !strings.Contains(got, "flooded") || s.status(1).Sensors != 2 {
		t.Errorf("got\n%s", got)
	}
}

func TestOldExportUndoesNoReturnToService(t *testing.T) {
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, nil)
	anyone, old := operator{s, s.admin}, s.export()
	s.do(1, "DELETE /v1/out-of-service/a", "", nil)
	anyone.isRefused(withMax(old, "b", 20), `out_of_service of sensor "a"`)
	anyone.isRefused(without(old, "a"), `out_of_service of sensor "a"`)
	anyone.applies(strings.Replace(s.export(), "1,5,,,,", "1,5,,,flooded again,", 1))
}

func TestOwnFileUndoesNoEditOfOthers(t *testing.T) {
	s := newSite(t, 3, true)
	alice, bob := s.operator("alice"), s.operator("bob")
	alice.applies(withMax(sensorsCSV, "a", 20) + "d,south,load,0,10,200,5,2\n")
	alice.retires(1, withMax(sensorsCSV, "a", 30))
	bob.isRefused(withMax(sensorsCSV, "b", 20), `alice changed in version 3: max of sensor "a"`)
	alice.applies(sensorsCSV)
	bob.applies(withMax(s.export(), "b", 20))

	for n := 1; n <= 3; n++ {
		s.stops[n]()
		s.start(n)
		s.awaitReady(n)
	}
	alice.isRefused(sensorsCSV, `bob changed in version 5: max of sensor "b"`)
	alice.applies(withMax(sensorsCSV, "b", 20))
	alice.applies(withMax(sensorsCSV, "b", 40))

	// An export is apart from the own file even under the same token.
	alice.applies(withMax(s.export(), "c", 20))
	alice.isRefused(sensorsCSV, "--if-version 7")
	testtool.Must(t, s.callServer(alice.client, 1, "PUT /v1/inventory?if_version=7", sensorsCSV, nil))
	if got := s.export(); strings.Count(got, ",0,10,") != 3 {
		t.Errorf("got\n%s", got)
	}
}

func TestExportsOutliveTheirCluster(t *testing.T) {
	lost := newSite(t, 1, false)
	old := lost.export()
	lost.do(1, "PUT /v1/inventory", withMax(old, "a", 20), nil)
	latest, backup := lost.export(), ""
	lost.do(1, "GET /v1/backup", "", &backup)

	s := newSite(t, 1, false)
	anyone := operator{s, s.admin}
	s.do(1, "PUT /v1/backup?if_version=1", backup, nil)
	anyone.isRefused(withMax(old, "b", 20), `max of sensor "a"`)
	anyone.applies(withMax(latest, "b", 20))

	lost.do(1, "PUT /v1/inventory", withMax(latest, "c", 20), nil)
	anyone.isRefused(lost.export(), "no record")
}

func TestOldExportUndoesNoEditThatPutThingsBack(t *testing.T) {
	s := newSite(t, 1, false)
	anyone, moved := operator{s, s.admin}, withMax(s.export(), "a", 20)
	for range 2 {
		anyone.applies(moved)
		s.do(1, "PATCH /v1/inventory", "id,max\na,10\n", nil)
		anyone.isRefused(withMax(moved, "b", 20), `max of sensor "a"`)
		if err := s.callServer(s.admin, 1, "PATCH /v1/inventory", moved, nil); codeOf(err) != "conflict" {
			t.Errorf("as a patch: %v", err)
		}
		anyone.isRefused(regexp.MustCompile(`(exported_from_.{16})\w*`).ReplaceAllString(strings.ReplaceAll(moved, ",end\n", ",\n"), "$1"), `max of sensor "a"`) // as an earlier release stamped it
		moved = withMax(s.export(), "a", 20)
	}
}

func TestOlderBackupDoesNotUndoARestore(t *testing.T) {
	lost := newSite(t, 1, false)
	var older, latest string
	lost.do(1, "PATCH /v1/inventory", "id,max\na,20\nb,20\n", nil)
	lost.do(1, "GET /v1/backup", "", &older)
	lost.do(1, "PATCH /v1/inventory", "id,max\na,10\n", nil)
	lost.do(1, "GET /v1/backup", "", &latest)

	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/backup?if_version=1", latest, nil)
	restored := s.export()
	if err := s.callServer(s.admin, 1, "PUT /v1/backup", older, nil); codeOf(err) != "conflict" || s.export() != restored {
		t.Errorf("got %v, and\n%s", err, s.export())
	}
	s.do(1, "PUT /v1/backup", latest, nil)
	operator{s, s.admin}.applies(withMax(restored, "c", 20))
}

func TestRestoreThatChangesNoRowStillStandsForItsEdits(t *testing.T) {
	lost := newSite(t, 1, false)
	var older, latest string
	lost.do(1, "PATCH /v1/inventory", "id,max\na,20\n", nil)
	lost.do(1, "GET /v1/backup", "", &older)
	lost.do(1, "PATCH /v1/inventory", "id,max\na,10\n", nil)
	lost.do(1, "GET /v1/backup", "", &latest)

	s := newSite(t, 1, false)
	before := s.export()
	s.do(1, "PUT /v1/backup", latest, nil)
	if err := s.callServer(s.admin, 1, "PUT /v1/backup", older, nil); codeOf(err) != "conflict" {
		t.Errorf("got %v, and\n%s", err, s.export())
	}
	operator{s, s.admin}.applies(withMax(before, "c", 20))
}

func TestOwnFileUndoesNoEditFromBeforeARecovery(t *testing.T) {
	s, own := newSite(t, 1, false), withMax(sensorsCSV, "a", 20)
	operator{s, s.admin}.applies(own)
	s.do(1, "PATCH /v1/inventory", "id,max\nb,30\n", nil)
	for range 2 {
		var backup string
		s.do(1, "GET /v1/backup", "", &backup)
		s.stopAll()
		testtool.Must(t, os.RemoveAll(filepath.Join(s.configs[1].Data, "raft")))
		s.start(1)
		s.awaitAlive(1)
		testtool.Eventually(t, "the server leads", func() bool { return s.status(1).Phase == "leader" })
		s.do(1, "PUT /v1/backup", backup, nil)
		s.stopAll()
		s.startAndAwait(1)
		operator{s, s.admin}.isRefused(own, `max of sensor "b"`)
	}
	// The next draft changes its author's own cell again, as it could have before the loss.
	operator{s, s.admin}.applies(withMax(withMax(own, "a", 40), "b", 30))
	operator{s, s.admin}.applies(withMax(own, "b", 50))
}

func TestRestoreUndoesNoEditUnasked(t *testing.T) {
	s := newSite(t, 1, false)
	var backup string
	s.do(1, "PUT /v1/out-of-service/b", `{"reason":"scrapped"}`, nil)
	s.do(1, "GET /v1/backup", "", &backup)
	s.do(1, "PUT /v1/backup", backup, nil)
	s.do(1, "PUT /v1/out-of-service/a", `{"reason":"flooded"}`, nil)
	if err := s.callServer(s.admin, 1, "PUT /v1/backup", backup, nil); codeOf(err) != "conflict" || !strings.Contains(s.export(), "flooded") {
		t.Errorf("got %v, and\n%s", err, s.export())
	}
	if s.do(1, "PUT /v1/backup?if_version=3", backup, nil); strings.Contains(s.export(), "flooded") {
		t.Errorf("got\n%s", s.export())
	}
}

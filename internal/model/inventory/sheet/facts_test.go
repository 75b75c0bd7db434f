package sheet

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	factsHead = "id,quantity,min,max,source,assume\n"
	meterRow  = "m,load,0,9,modbus://gw/holding/1?type=int16,"
)

func TestFactsSurviveEveryForm(t *testing.T) {
	v := mustRead(t, factsHead+meterRow+"Sole_Master  reports_loss\nf,load,0,9,feed://f,\n")
	waiting := testtool.MustGet(v.WithFactsWaiting())
	for form, back := range map[string]*inventory.Inventory{
		"file":           v,
		"log":            testtool.MustGet(inventory.Unmarshal(testtool.MustGet(v.MarshalBinary()))),
		"export":         mustRead(t, stamped(t, v)),
		"backup":         testtool.MustGet(ReadSaved(strings.NewReader(exported(t, v)))),
		"level 1 export": mustRead(t, stamped(t, waiting)),
		"level 1 backup": testtool.MustGet(ReadSaved(strings.NewReader(exported(t, waiting)))),
		"raised":         inventory.SiteOf(waiting).WithFactsInForce().Slices()[0],
	} {
		if got := back.Sensor("m").Spec().Assume; got != "reports_loss sole_master" || back.Digest() != waiting.Digest() || len(back.Labels()) > 0 {
			t.Errorf("the %s form states %q, and has the labels %v", form, got, back.LabelNames())
		}
	}
	if waiting.Sensor("m").Spec().Assume != "" || v.Digest() == mustRead(t, factsHead+meterRow+"\nf,load,0,9,feed://f,\n").Digest() {
		t.Error("a fact that waits reaches the field, or is not digested")
	}
}

func TestEmptyColumnOfFactsLeavesNoTrace(t *testing.T) {
	v := mustRead(t, factsHead+meterRow+"\n")
	if stored := string(testtool.MustGet(v.MarshalBinary())); strings.Contains(stored+stamped(t, v)+exported(t, v), inventory.FieldAssume) {
		t.Error("a program of level 1 would meet the column")
	}
}

func TestWordsAreCheckedAgainstTheSourceAsPatched(t *testing.T) {
	v := mustRead(t, factsHead+meterRow+"sole_master\n")
	for patch, want := range map[string]string{
		"id,assume\nm,all\n": `line 2: sensor "m": assume has the unknown word "all"`, "id,assume\nm,fixed_places\n": "fixed_places, which is only for",
		"id,source\nm,feed://m\n": "sole_master, which is only for", "id,source\nm,\n": "no source takes none",
		"id,source,assume\nm,feed://m,\n": "", "id,assume,bracket_assume\nm,,\n": "two columns named assume",
	} {
		_, _, err := readPatch(v, strings.NewReader(patch))
		checkRefusal(t, patch, err, want)
	}
}

func TestAddedWordGoesOnlyToTheSourcesThatItSuits(t *testing.T) {
	site := inventory.SiteOf(mustRead(t, factsHead+meterRow+"sole_master\no,load,0,9,opc.tcp://plc?node=i=1,\nf,load,0,9,feed://f,in_order\n"))
	ids := []string{"m", "o", "f"}
	_, next, err := Assign(site, ids, nil, "fixed_namespaces reports_loss")
	testtool.Must(t, err)
	for id, want := range map[string]string{"m": "reports_loss sole_master", "o": "reports_loss fixed_namespaces", "f": "in_order"} {
		if got := next.Sensor(id).Assume; got != want {
			t.Errorf("%s states %q, want %q", id, got, want)
		}
	}
	for words, want := range map[string]string{"reports_loss fixed_places": "fixed_places, which is only for", "all": `unknown word "all"`, " ": "no word"} {
		_, _, err := Assign(site, ids, nil, words)
		checkRefusal(t, words, err, want)
	}
}

func TestFactCanBeStatedOfASourceThatTodaysRulesRefuse(t *testing.T) {
	twins := testtool.MustGet(ReadSaved(strings.NewReader(factsHead + meterRow + "\nn" + meterRow + "\n")))
	if _, _, err := Assign(inventory.SiteOf(twins), []string{"m", "nm"}, nil, "sole_master"); err != nil {
		t.Error(err)
	}
}

func TestStoredLabelNamedAssumeStaysALabel(t *testing.T) {
	const ownFile = factsHead + meterRow + "Smith\n"
	v := mustRead(t, strings.Replace(ownFile, "assume", "label:assume", 1))
	var export strings.Builder
	testtool.Must(t, Export(&export, inventory.SiteOf(v), 0))
	oldExport := strings.Replace(export.String(), "label:assume", "assume", 1)
	for form, back := range map[string]*inventory.Inventory{
		"own file":                     testtool.MustGet(readNext(v, strings.NewReader(ownFile))),
		"export":                       mustRead(t, stamped(t, v)),
		"old export":                   testtool.MustGet(readNext(v, strings.NewReader(oldExport))),
		"old export, on an empty site": mustRead(t, oldExport),
		"old backup":                   testtool.MustGet(ReadSaved(strings.NewReader(strings.Replace(exported(t, v), "label:assume", "assume", 1)))),
	} {
		if back.Label(0, "assume") != "Smith" || back.HasFacts() {
			t.Errorf("the %s became\n%s", form, exported(t, back))
		}
	}
	for patch, want := range map[string][2]string{
		"id,assume\nm,Jones\n": {"Jones", ""}, "id,bracket_assume\nm,sole_master\n": {"Smith", "sole_master"}, "id,assume,label:assume\nm,sole_master,Jones\n": {"Jones", "sole_master"},
	} {
		if _, next, err := readPatch(v, strings.NewReader(patch)); err != nil || want != [2]string{next.Label(0, "assume"), next.At(0).Assume} {
			t.Errorf("%q did not give %q: %v", patch, want, err)
		}
	}
	_, _, err := readPatch(v, strings.NewReader("id,assume\nm,sole_master\n"))
	checkRefusal(t, "a fact under the label's heading", err, "name the column bracket_assume")
}

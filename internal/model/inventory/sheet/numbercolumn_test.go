package sheet

import (
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const ratedFile = "id;station;quantity;min;max;Number: Rating;rating\na;n;load;0;9;1.250,5;big\nb;s;load;0;9;-9,8750;big\nc;w;load;0;9;;\nd;w;load;0;9;4e2;\n"

func TestNumbersSurviveEveryForm(t *testing.T) {
	v := testtool.MustGet(ReadSaved(strings.NewReader(ratedFile))) // Only a stored inventory can have a label and a number of one name.
	unlabelled := regexp.MustCompile(`;[^;]*\n`).ReplaceAllString(ratedFile, "\n")
	for form, read := range map[string]*inventory.Inventory{"stored": v, "hand-written": testtool.MustGet(Read(strings.NewReader(unlabelled)))} {
		for id, want := range map[string]string{"a": "1250.5", "b": "-9.875", "c": "", "d": "400"} {
			if got := inventory.SiteOf(read).Row(id).Label("number:rating"); got != want {
				t.Errorf("%s of the %s file has the rating %q, want %q", id, form, got, want)
			}
		}
	}
	var saved, exported strings.Builder
	split := inventory.SiteOf(v).Split(1)
	testtool.Must(t, WriteSite(&saved, split))
	testtool.Must(t, Export(&exported, split, 0))
	for form, back := range map[string]*inventory.Inventory{
		"stored":       testtool.MustGet(inventory.Unmarshal(testtool.MustGet(v.MarshalBinary()))),
		"backup":       testtool.MustGet(ReadSaved(strings.NewReader(saved.String()))),
		"export":       testtool.MustGet(Read(strings.NewReader(exported.String()))),
		"a data frame": testtool.MustGet(ReadNext(split, strings.NewReader(strings.Replace(exported.String(), ",400,", ",400.0,", 1)))),
	} {
		if back.Digest() != v.Digest() {
			t.Errorf("%s changes %+v", form, inventory.Diff(v, back).Edited)
		}
	}
	_, err := ReadNext(split, strings.NewReader(strings.Replace(exported.String(), "-9.8750", "-9875", 1)))
	if err == nil || !strings.Contains(err.Error(), "without its decimal point") {
		t.Errorf("a rating that lost its point gives %v", err)
	}
}

func TestDoubtfulNumbersAreRefused(t *testing.T) {
	site := inventory.SiteOf(testtool.MustGet(Read(strings.NewReader("id,quantity,min,max,number:rating\na,load,0,9,400\n"))))
	for patch, says := range map[string]string{
		"id,number:rating\na,400 kVA": "not a finite number", "id,number:rating\na,NaN": "not a finite number", "id,number:rating\na,1e300": "of a size from",
		"id;number:rating\na;1.250": "could mean", "id,rating\na,630": "looks like number:rating", "id,number:2030\na,1": "no query could name",
	} {
		if _, _, err := ReadPatch(site, strings.NewReader(patch)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gives %v, want %q", patch, err, says)
		}
	}
}

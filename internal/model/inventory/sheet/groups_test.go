package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

var feeders = inventory.SiteOf(testtool.MustGet(Read(strings.NewReader("id,quantity,min,max,feeder,substation,number:trip\na,load,0,9,17,4,1\n"))))

func numbersIn(t *testing.T, file string) []inventory.GroupNumber {
	t.Helper()
	numbers, _, err := ReadGroups(feeders, strings.NewReader(file))
	testtool.Must(t, err)
	return numbers
}

func TestGroupsAreReadAsPeopleSaveThem(t *testing.T) {
	const want = "[{feeder=17 capacity 4500.5} {feeder=17 trip } {feeder=007 capacity 0} {feeder=007 trip -3}]"
	for _, file := range []string{
		"feeder,capacity,trip\n17,4500.5,\n007,0,-3",
		"\ufeffFeeder;number:Capacity;Trip;;\r\n17 ;4.500,5;;;\r\n;;;;\r\n'007;0;−3;;\r\n",
		"\n\nfeeder\tcapacity\ttrip\r17\t4 500.5\t\r007\t0\t-3\r",
		"feeder,capacity,trip,exported_from_0123456789abcdef\n17,4500.5,,\n007,0,-3\n",
		"feeder,capacity,exported_from_0123456789abcdef,trip\n17,4500.5,,\n007,0,,-3\n",
		",feeder,Remarks,capacity,,trip\n0,17,new cable,4500.5,,\n1,007,,0,,-3\n",
		"\"\",feeder,capacity,trip,label:owner\n1,17,4500.5,,Ana\n2,007,0,-3,\n",
		"sep=;\nRatings for 2027;;\nMade by;Ana\n\ncapacity;feeder;trip\n4500,5;17;\n0;007;-3\n",
	} {
		var got []string
		for _, n := range numbersIn(t, file) {
			got = append(got, fmt.Sprintf("{%v %s %s}", n.Group, n.Name, n.Cell))
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%q gives %v", file, got)
		}
	}
}

func TestMistakenFileOfGroupsNamesItsCause(t *testing.T) {
	for file, want := range map[string]string{
		"":                                     "must name a label",
		"feeder\n17\n":                         "must name a label",
		"17,4500\n18,4000\n":                   "must name a label",
		"feeder,4500\n":                        `no query could name a number "4500"`,
		"feeder,capacity,Capacity\n":           "two columns",
		"feeder,capacity\n17,4,500\n":          "line 2: the header has 2 columns but this row has 3",
		"feeder,capacity\n17\n":                "this row has 1",
		"feeder,capacity\n17,\"4,500\"\n":      "could mean",
		"feeder,capacity\n17,4500 kW\n":        "not a finite number",
		"feeder,capacity\n17,1e300\n":          "it must be 0, or",
		"feeder,capacity\n,4500\n":             "feeder is empty",
		"feeder,capacity\n17,1\n8,1\n17,2\n":   "is on line 2 too",
		"substation,feeder,capacity\n4,17,9\n": "substation and feeder could each",
		",feeder,capacity\n400,17,9\n":         "no heading; name the column, or remove it",
		"feeder,capacity,owner\n17,9,Ana\n":    "or remove it",
		"feeder,capacity,meters\n17,9,40\n":    "number:meters",
		"trip,feeder\n5,17\n":                  "trip and feeder could each",
		"feeder,remarks\n17,new\n":             "no column of numbers",
		zipSignature + "\n":                    "spreadsheet",
	} {
		if _, _, err := ReadGroups(feeders, strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", file, err)
		}
	}
}

func TestWrittenGroupsReadBack(t *testing.T) {
	var numbers []inventory.GroupNumber
	for i, value := range []string{"=1+1", "007", "1.10", `a,"b"`} {
		numbers = append(numbers, inventory.GroupNumber{Group: inventory.Group{Label: "feeder", Value: value}, Name: []string{"capacity", "trip"}[i%2], Cell: "1.125"})
	}
	var file strings.Builder
	testtool.Must(t, WriteGroups(&file, "feeder", numbers))
	got := inventory.Groups{}.With(numbersIn(t, file.String()))
	if !slices.Equal(got, inventory.Groups{}.With(numbers)) || strings.Contains(file.String(), "\n=") {
		t.Errorf("%s gives %+v", &file, got)
	}
}

func TestNumberWithALabelsNameIsNoSecondLabel(t *testing.T) {
	for _, file := range []string{
		"number:trip,feeder\n5,17\n", "feeder,trip\n17,5\n", "feeder,number:trip\n17,5\n", "number:substation,feeder\n5,17\n", "feeder,substation,exported_from_0123456789abcdef\n17,5,\n",
	} {
		if got := numbersIn(t, file); len(got) != 1 || got[0].String() != "feeder=17" || got[0].Cell != "5" {
			t.Errorf("%q gives %v", file, got)
		}
	}
}

func TestSensorsNumberNamesTheGroupsOnlyIfNoOtherColumnCould(t *testing.T) {
	site := inventory.SiteOf(mustRead(t, "id,quantity,min,max,number:feeder,substation,rating,number:capacity\na,load,0,9,17,4,400,500\nb,load,0,9,18,5,630,500\n"))
	for file, want := range map[string]string{
		"feeder,rating\n17,400\n18,630\n":                  "feeder and rating could each",
		"feeder,rating\n19,400\n":                          "feeder and rating could each",
		"substation,feeder,capacity\n4,17,400\n5,19,300\n": "substation and feeder could each",
		"capacity,feeder\n500,17\n":                        "capacity and feeder could each",
		"feeder,number:rating\n17,400\n":                   "feeder=17 rating",
		"feeder,capacity\n17,400\n18,300\n":                "feeder=17 capacity",
		"feeder,capacity\n17,500\n18,500\n":                "feeder=17 capacity",
		"substation,capacity\n4,500\n":                     "substation=4 capacity",
		"substation,capacity,trip\n4,900,950\n":            "substation=4 capacity",
		"substation,number:capacity,trip\n4,500,950\n":     "substation=4 capacity",
	} {
		numbers, _, err := ReadGroups(site, strings.NewReader(file))
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(numbers[0].Group, " ", numbers[0].Name)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %s", file, got)
		}
	}
}

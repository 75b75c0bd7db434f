package source

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func specsOf(sources ...string) (specs []wire.Spec) {
	for _, s := range sources {
		specs = append(specs, wire.Spec{Period: time.Second, Source: s})
	}
	return specs
}

func expectRequests(t *testing.T, specs []wire.Spec, want string) {
	t.Helper()
	got := ""
	for _, r := range Group(specs) {
		got += fmt.Sprint(r.Sensors)
	}
	if got != want {
		t.Errorf("the requests are %s, want %s", got, want)
	}
}

func TestOnlyNeighboursOfOneUnitTableAndPeriodShareARequest(t *testing.T) {
	const at = "modbus://m/holding/"
	specs := specsOf(at+"2?type=int16", at+"0?type=int32", at+"4?type=int16", at+"3?type=int16&unit=2",
		"modbus://m/input/3?type=int16", at+"3?type=int16", "", "modbus://m:503/holding/3?type=int16")
	specs[5].Period = time.Minute
	expectRequests(t, specs, "[6][1 0][2][3][4][5][7]")
}

func TestScaleRegisterComesInTheSameRequest(t *testing.T) {
	const at = "modbus://m/holding/"
	expectRequests(t, specsOf(at+"0?type=int16&scale_register=4", at+"2?type=int16", at+"5?type=int16"), "[0 1 2]")
	expectRequests(t, specsOf(at+"0?type=int32&max_read=3", at+"2?type=int16&scale_register=3"), "[0][1]")
}

func TestOneInterrogationServesAllOfItsGroup(t *testing.T) {
	const at = "iec104://rtu/"
	expectRequests(t, specsOf(at+"1/1", at+"1/900", at+"2/1", at+"1/2?group=1", at+"1/3?ask=read", at+"1/4?ask=read"), "[0 1][2][3][4][5]")
}

func TestRequestsAreOfLegalSize(t *testing.T) {
	for format, want := range map[string]string{
		"modbus://m/holding/%d?type=float32":             "[62 62 6]",
		"modbus://m/holding/%d?type=float32&max_read=99": "[49 49 32]",
		"opc.tcp://plc?node=i=%d":                        "[100 30]",
	} {
		var sources []string
		for i := range 130 {
			sources = append(sources, fmt.Sprintf(format, 2*i))
		}
		var sizes []int
		for _, r := range Group(specsOf(sources...)) {
			sizes = append(sizes, len(r.Sensors))
		}
		if fmt.Sprint(sizes) != want {
			t.Errorf("%s: requests of %v sensors, want %s", format, sizes, want)
		}
	}
}

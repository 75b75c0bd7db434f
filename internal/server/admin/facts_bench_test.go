package admin

import (
	"fmt"
	"strings"
	"testing"
)

// BenchmarkFacts times the leader alone, as BenchmarkLargeSite does, on a site of Modbus registers. Give it -benchtime 1x.
func BenchmarkFacts(b *testing.B) {
	file := func(facts string) string {
		var rows strings.Builder
		for i := range *benchSensors {
			fmt.Fprintf(&rows, "s%d,st%d,load,0,100,modbus://gw%[2]d/holding/%d?type=uint16,%s\n", i, i/100, i%100, facts)
		}
		return "id,station,quantity,min,max,source,assume\n" + rows.String()
	}
	bare, stated := file(""), file(bothFacts)
	for _, level := range []uint32{1, 2} {
		a, _ := newAdmin(b)
		a.FirstLevel = func() uint32 { return level }
		step := func(name string, before func(), operation, body string) {
			b.Run(fmt.Sprintf("level %d/%s", level, name), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					a.Registry.Restore(nil)
					before()
					b.StartTimer()
					mustPerform(b, a, operation, "", body)
				}
			})
		}
		step("apply", func() {}, ApplyInventory, stated)
		step("set", func() { mustPerform(b, a, ApplyInventory, "", bare) }, SetCells, `{"where":"{source=~\"modbus:.*\"}","assume":"`+bothFacts+`"}`)
	}
}

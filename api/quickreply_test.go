package api

import (
	"encoding/json"
	"reflect"
	"testing"
)

var usualAnswer = Reply{Status: Answer, Low: -0.1, High: 12345.678, Unit: "kW", Sensors: 3, Probed: 2, Version: 1 << 52, InventoryVersion: 1, Cost: 2.5, ID: "x", InstantMs: 5, SampleAgeMs: 7}

func compareWithEncodingJSON(t *testing.T, r *Reply) {
	t.Helper()
	want, _ := json.Marshal((*plainReply)(r))
	if got := r.quickJSON(); got != nil && string(got) != string(want) {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// The fields are found by reflection, so one that quickJSON does not know of fails the test.
func TestQuickReplyLosesNoField(t *testing.T) {
	shed := (&Reply{Reason: Overloaded, Verdict: Unknown}).WithoutBounds()
	if compareWithEncodingJSON(t, shed); usualAnswer.quickJSON() == nil || shed.quickJSON() == nil {
		t.Fatal("the usual answer or refusal is left to encoding/json")
	}
	for i := range reflect.TypeFor[Reply]().NumField() {
		r := usualAnswer
		field := reflect.ValueOf(&r).Elem().Field(i)
		field.SetZero()
		compareWithEncodingJSON(t, &r)
		switch field.Kind() {
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		case reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case reflect.Bool:
			field.SetBool(true)
		default:
			field.Set(reflect.ValueOf('a').Convert(field.Type()))
		}
		compareWithEncodingJSON(t, &r)
	}
}

func FuzzQuickReply(f *testing.F) {
	f.Add(-0.1, 1e-6, 1e21, "kW", "a")
	f.Add(1e-7, 9e20, 0.0, "°C", `"`)
	f.Add(1.0, 2.0, 3.0, "<&>", "\\")
	f.Fuzz(func(t *testing.T, low, high, cost float64, unit, id string) {
		compareWithEncodingJSON(t, &Reply{Status: Answer, Low: low, High: high, Cost: cost, Unit: unit, ID: id})
	})
}

func BenchmarkEncodingAnAnswer(b *testing.B) {
	b.Run("ordinary", func(b *testing.B) {
		for b.Loop() {
			_, _ = json.Marshal((*plainReply)(&usualAnswer))
		}
	})
	b.Run("quick", func(b *testing.B) {
		for b.Loop() {
			usualAnswer.quickJSON()
		}
	})
}

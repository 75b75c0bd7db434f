package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestBodyIsReadInItsEncodingOrRefusedForIt(t *testing.T) {
	for form, readable := range map[encoding.Encoding]bool{
		unicode.UTF8: true, unicode.UTF8BOM: true, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM): true,
		charmap.ISO8859_1: false, unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM): false,
	} {
		var got admin.OutOfService
		err := rpc.DecodeJSON(testtool.MustGet(form.NewEncoder().Bytes([]byte(`{"reason":"Süd"}`))), &got)
		if readable && got.Reason != "Süd" || !readable && !strings.Contains(fmt.Sprint(err), "not UTF-8") {
			t.Errorf("%v gave %q and %v", form, got.Reason, err)
		}
	}
}

func meters(count int) string {
	csv := "id,quantity,min,max\n"
	for i := range count {
		csv += fmt.Sprintf("m%d,load,0,1\n", i)
	}
	return csv
}

func TestRetiringSensorsNeedsTheirNumber(t *testing.T) {
	h, _ := newHandler(t, nil)
	for _, step := range []struct {
		parameters string
		rows, left int
		refusal    string
	}{
		{"retire=2", 400, 400, ""},
		{"", 8, 400, "--retire 392"},
		{"if_version=2", 8, 400, "--retire 392"},
		{"retire=391", 8, 400, "--retire 392"},
		{"dry_run=true", 8, 400, ""},
		{"", 399, 400, "--retire 1 "},
		{"retire=1", 401, 400, "leave out --retire"},
		{"retire=20", 380, 380, ""},
		{"retire=360", 20, 20, ""},
		{"", 9, 20, "--retire 11"},
		{"retire=10", 10, 10, ""},
	} {
		var got api.Error
		status := exchange(t, h, "PUT /v1/inventory?"+step.parameters, meters(step.rows), &got)
		left := h.Registry.State().Site.Slices()[0].Len()
		if left != step.left || (status == http.StatusConflict) != (step.refusal != "") || !strings.Contains(got.Message, step.refusal) {
			t.Errorf("%+v left %d sensors, with status %d: %s", step, left, status, got.Message)
		}
	}
}

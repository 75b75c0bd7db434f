package httpapi

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPersonMayChangeTheSensorsOfAllTheirGroups(t *testing.T) {
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,desk\na,load,0,1,west\nb,load,0,1,east\nc,load,0,1,north\n"))))
	scopes := []string{`{desk="west"}`, `{gone="label"}`, `{desk="east"}`}
	mayChange := changeableBy(&registry.Token{Role: registry.Operator, Scope: strings.Join(scopes, " or "), Person: &registry.Person{Scopes: scopes}}, site)
	for id, want := range map[string]bool{"a": true, "b": true, "c": false} {
		if partition, sensor, _ := site.Find(id); mayChange(partition, sensor) != want {
			t.Errorf("may_change of %s is not %v", id, want)
		}
	}
}

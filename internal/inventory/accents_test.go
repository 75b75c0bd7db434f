package inventory

import (
	"fmt"
	"strings"
	"testing"
)

func TestOneValueWithItsAccentsStoredInTwoWaysIsRefused(t *testing.T) {
	const composed, separate, partly = "Vi\u1ec7t", "Vie\u0323\u0302t", "Vi\u00ea\u0323t"
	for column, header := range map[string]string{"region": "quantity,region", "station": "quantity,station", "quantity": "region,quantity"} {
		read := func(first, second string) error {
			_, err := Read(strings.NewReader(fmt.Sprintf("id,min,max,%s\na,0,9,x,%s\nb,0,9,x,%s\n", header, first, second)))
			return err
		}
		for _, first := range []string{composed, partly} {
			if err := read(first, separate); err == nil || !strings.Contains(err.Error(), "sensors a and b both have "+column) {
				t.Errorf("%s in both ways: %v", column, err)
			}
		}
		if err := read(separate, separate); err != nil {
			t.Errorf("%s in one way: %v", column, err)
		}
	}
}

package inventory

import (
	"strings"
	"testing"
)

func TestOneLabelValueWithItsAccentStoredInTwoWaysIsRefused(t *testing.T) {
	read := func(first, second string) error {
		_, err := Read(strings.NewReader("id,station,quantity,unit,min,max,region\na,s,load,kW,0,9," + first + "\nb,s,load,kW,0,9," + second + "\n"))
		return err
	}
	const composed, separate = "S\u00fcd", "Su\u0308d"
	if err := read(composed, separate); err == nil || !strings.Contains(err.Error(), "sensors a and b both have region") {
		t.Errorf("with both ways: %v", err)
	}
	if err := read(separate, separate); err != nil {
		t.Errorf("with one way: %v", err)
	}
}

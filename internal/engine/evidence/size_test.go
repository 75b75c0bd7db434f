package evidence

import (
	"reflect"
	"testing"
)

func hasPointer(t reflect.Type) bool {
	switch t.Kind() { //nolint:exhaustive // The kinds before Array are numbers.
	case reflect.Array:
		return hasPointer(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if hasPointer(field.Type) {
				return true
			}
		}
		return false
	default:
		return t.Kind() > reflect.Array
	}
}

// One pointer would have the garbage collector read hundreds of megabytes in each cycle.
func TestWhatIsKeptOfEverySensorHoldsNoPointer(t *testing.T) {
	for _, kept := range []any{Sensor{}, Probe{}, cell{}, sketch{}} {
		if hasPointer(reflect.TypeOf(kept)) {
			t.Errorf("%T holds one", kept)
		}
	}
}

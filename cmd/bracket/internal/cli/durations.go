package cli

import (
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"halden.example/bracket/internal/model/clock"
)

// Durations lets every length of time on the command line be given in days too.
func Durations() kong.Option {
	return kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
			return err
		}
		duration, err := clock.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("it cannot be %q: %w", text, err)
		}
		target.SetInt(int64(duration))
		return nil
	}))
}

package site

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/field/device/opcua"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestCheckConnectsToAnRTUOnlyOnceTold(t *testing.T) {
	rtu := devicetest.StartRTU(t, devicetest.Points(t, asdu.MeasuredFloat{IOA: 4001, Value: 7}))
	check := checkCommand{File: filepath.Join(t.TempDir(), "sensors.csv"), deviceFlags: deviceFlags{DeviceDir: t.TempDir(), Wait: time.Minute}}
	testtool.Must(t, os.WriteFile(check.File, fmt.Appendf(nil, "id,quantity,min,max,source\na,load,0,9,iec104://%s/1/4001\n", rtu.Address), 0o600))
	for _, step := range []struct {
		first []string
		want  string
	}{{nil, "1 of 1"}, {[]string{"another:2404"}, "none of these"}, {nil, "1 of 1"}, {[]string{rtu.Address}, "<nil>"}, {nil, "<nil>"}} {
		check.FirstConnection = step.first
		if got := fmt.Sprint(check.Run(t.Context())); !strings.Contains(got, step.want) {
			t.Errorf("with --first-connection %v: %s, want %q", step.first, got, step.want)
		}
	}
}

func TestCheckSaysWhatToDo(t *testing.T) {
	for want, result := range map[string]checked{
		"stamps=changes":          {Reading: device.Reading{Err: opcua.ErrStale}},
		"redundancy group of its": {Reading: device.Reading{Err: line.ErrFirstConnection}},
		"OUT OF RANGE: 900":       {Reading: device.Reading{Value: 900}},
		"2.4 times as long":       {load: 2.4},
		"add masters=one":         {load: 1.2, quicker: quickerWay(source.Register{})},
	} {
		var out strings.Builder
		err := printChecked(&out, []wire.Spec{{ID: "a", Max: 250}}, []checked{result})
		if !strings.Contains(out.String(), want) || (err == nil) != (result.load > 0) {
			t.Errorf("want %q, got %v and:\n%s", want, err, &out)
		}
	}
}

func TestCheckGivesTheWaitForAHeartbeatOnlyIfQueriesMeetIt(t *testing.T) {
	server := devicetest.Modbus(t)
	server.Do("set 1 holding 0 uint16 abcd 10")
	for _, kind := range []wire.Kind{wire.Periodic, wire.Live} {
		spec := wire.Spec{ID: "a", Max: 250, Period: time.Second, MaxRate: 1, Kind: kind, Source: "modbus://" + server.Address + "/holding/0?type=uint16&heartbeat=holding/9&heartbeat_ms=2000"}
		results, read := make([]checked, 1), make(chan struct{})
		go func() {
			defer close(read)
			readLine(t.Context(), device.NewNetwork(device.Options{}), source.Group([]wire.Spec{spec}), results)
		}()
		for beat, reading := 1, true; reading; beat++ {
			server.Do("set 1 holding 9 uint16 abcd %d", beat)
			select {
			case <-read:
				reading = false
			case <-time.After(50 * time.Millisecond):
			}
		}
		var out strings.Builder
		if err := printChecked(&out, []wire.Spec{spec}, results); err != nil || strings.Contains(out.String(), "for its heartbeat") != (kind == wire.Live) {
			t.Errorf("kind %d gave %v and %s", kind, err, &out)
		}
	}
}

package device

import (
	"fmt"
	"testing"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// BenchmarkRead reads 100 sensors of one device over loopback. Most of the time is the Python server's.
func BenchmarkRead(b *testing.B) {
	modbus, opcua := devicetest.Modbus(b), devicetest.OPCUA(b, true)
	var adjacent, scattered, nodes []string
	for i := range 100 {
		opcua.Do("set n%d Double 1.0 0", i)
		adjacent = append(adjacent, fmt.Sprintf("modbus://%s/holding/%d?type=float32", modbus.Address, 2*i))
		scattered = append(scattered, fmt.Sprintf("modbus://%s/holding/%d?type=float32", modbus.Address, 3*i))
		nodes = append(nodes, fmt.Sprintf("opc.tcp://%s?fingerprint=%s&node=ns=2;s=n%d&stamps=changes", opcua.Address, opcua.Fingerprint, i))
	}
	run := func(name string, sources []string) {
		b.Run(name, func(b *testing.B) {
			s := devicetest.Open(b, NewNetwork(line.Options{Dir: b.TempDir(), Wait: devicetest.Patience}), sources...)
			s.Read()
			for b.Loop() {
				testtool.Must(b, s.Read()[99].Err)
			}
		})
	}
	run("modbus-adjacent", adjacent)
	run("modbus-scattered", scattered)
	run("opcua-encrypted", nodes)
}

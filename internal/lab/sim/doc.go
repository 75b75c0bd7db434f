// Package sim is a simulated field. It runs the production sensor and station logic on a workload's
// true values, with delays and faults, and meters what their traffic costs. It has no clock and does no I/O.
//
// # Smaller searches
//
// Package chaos is the main search for wrong replies. These search one part each. Run them with go test -timeout 0,
// and raise a depth one step at a time, because each takes many times as long as the last.
//
// Floods, stalls and stolen time, on servers whose work takes simulated time:
//
//	./internal/lab/sim/overload -run Search -first 1000 -seeds 200
//
// Orders of events as servers share the evidence:
//
//	./internal/engine/replica -deep -walks 20000
//
// Rollbacks, rebuilds and diverged logs, while wall clocks step:
//
//	./internal/cluster -run DisksAndClocks -seeds 2000
//
// Operators' changes and their audit entries, while servers crash:
//
//	./internal/lab/sim/changing -seeds 1000
//
// Standing decisions under faults:
//
//	./internal/server/standing -seeds 5000
//
// The packaged alert rules, under promtool:
//
//	./internal/server/httpapi -run AlertRules -histories 200
//
// Feed programs, MQTT brokers and Sparkplug nodes:
//
//	./internal/lab/sim/feeding -seeds 5000
//
// Real values that move while a clock stands still:
//
//	./internal/engine/node -run ReadsAge -seeds 5000
//
// All that a Modbus gateway and its units may do:
//
//	./internal/field/device/modbus -run 'NoBehaviour|NoScript' -search-depth 4 -script-depth 3
//
// Modbus gateways that cache values or time out:
//
//	./internal/field/device/modbus -run 'NoCaching|NoTimeoutOr|UnderAnother|NoisySpell' -seeds 2000
//
// OPC UA timestamps:
//
//	./internal/field/device/opcua -run 'NoFaultThaws|Dithers' -seeds 2000
//
// A second IEC 104 master, on a link that stalls:
//
//	./internal/field/device/iec104 -run NoHistory -faults 2
package sim

package custody

import (
	"log/slog"
	"slices"

	"halden.example/bracket/internal/model/inventory/source"
)

// A Modbus TCP gateway may give one unit's late reply another's number. A process that reads both knows when one is owed, and then
// reads again. Once a move has given them to two processes neither knows, so both are wary of their units at that gateway.

// gatewaysIn gives the address of each unit whose replies do not have its own number. It is nil if there are none.
func gatewaysIn(sources []string) (gateways map[Device]string) {
	for _, text := range sources {
		parsed, _ := source.Parse(text)
		if r, isModbus := parsed.(source.Register); isModbus && !r.Gateway.RTU {
			if gateways == nil {
				gateways = map[Device]string{}
			}
			d, _ := DeviceOf(r)
			gateways[d] = source.PlainAddress(r.Gateway.Address)
		}
	}
	return gateways
}

// findNeighbours gives each station's units whose gateway another start polls. Substations reuse private addresses,
// so that takes stations whose sensors have once been with one process, and which have no unit number in common.
func (v *View) findNeighbours() map[string][]Device {
	type reading struct {
		*Tenure
		device Device
	}
	type knownTo struct{ process, gateway string }
	lines, past := map[knownTo][]reading{}, v.pastProcesses()
	for i := range v.Ledger {
		t := &v.Ledger[i]
		gateways := v.index.of(v.Site, t.Station).gateways
		for j := 0; j < len(t.Devices) && t.Reading; j++ {
			if gateway, found := gateways[t.Devices[j]]; found {
				for _, process := range past[t.Station] {
					lines[knownTo{process, gateway}] = append(lines[knownTo{process, gateway}], reading{t, t.Devices[j]})
				}
			}
		}
	}
	all := map[string][]Device{}
	for _, line := range lines {
		isShared := func() bool {
			return slices.ContainsFunc(line, func(r reading) bool { return r.Holder != line[0].Holder })
		}
		if !isShared() {
			continue
		}
		readers, isRepeated, repeats := map[Device]Claimant{}, map[Device]bool{}, map[*Tenure]bool{}
		for _, r := range line {
			other, found := readers[r.device]
			readers[r.device], isRepeated[r.device] = r.Holder, isRepeated[r.device] || found && other != r.Holder
		}
		for _, r := range line {
			repeats[r.Tenure] = repeats[r.Tenure] || isRepeated[r.device]
		}
		if line = slices.DeleteFunc(line, func(r reading) bool { return repeats[r.Tenure] }); isShared() {
			for _, r := range line {
				all[r.Station] = append(all[r.Station], r.device)
			}
		}
	}
	for station, devices := range all {
		all[station] = sorted(devices)
	}
	return all
}

// pastProcesses gives those that have had each station, or one from which some of its sensors have come.
func (v *View) pastProcesses() map[string][]string {
	past := map[string][]string{}
	for i := range v.Ledger {
		t := &v.Ledger[i]
		stations := stationsOf(slices.Concat(t.departedUnits()...), v.Site)
		stations[t.Station] = true
		for station := range stations {
			past[station] = sorted(slices.Concat(past[station], t.forerunnersOf("")))
		}
	}
	return past
}

// HasNeighbours reports whether another process polls other units of a device's gateway.
func (h *Holder) HasNeighbours(station string, d Device) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.stations[station]
	return s != nil && has(s.neighboured, d)
}

func (s *holding) setNeighboured(g *Grant) {
	if len(g.Neighboured) > 0 && len(s.neighboured) == 0 {
		slog.Warn("changed values are read again, since another process polls the same Modbus gateway. Give all its units to one process", "station", g.Station)
	}
	s.neighboured = g.Neighboured
}

package main

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// exporter serves each sensor's true value, with none of the field's delays. /2/20 is the second twentieth of the sensors.
func exporter(v *inventory.Inventory, truth []workload.Series, zero time.Time) http.HandlerFunc {
	sensors, labels := v.List(), v.LabelNames()
	names := make([]string, len(sensors))
	for i, s := range sensors {
		names[i] = fmt.Sprintf("%s{id=%q,station=%q", s.Quantity, s.ID, s.Station)
		for _, label := range labels {
			if value := v.Label(int32(i), label); value != "" {
				names[i] += fmt.Sprintf(",%s=%q", label, value)
			}
		}
		names[i] += "} "
	}
	return func(w http.ResponseWriter, r *http.Request) {
		var part, parts int
		if _, err := fmt.Sscanf(r.URL.Path, "/%d/%d", &part, &parts); err != nil || part < 1 || part > parts {
			http.NotFound(w, r)
			return
		}
		var text []byte
		now := time.Since(zero)
		for i := (part - 1) * len(sensors) / parts; i < part*len(sensors)/parts; i++ {
			value := truth[i].At(truth[i].SampleAt(now, sensors[i].Period))
			text = append(strconv.AppendFloat(append(text, names[i]...), value, 'g', -1, 64), '\n')
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = w.Write(text) // A scrape that fails shows in the replies.
	}
}

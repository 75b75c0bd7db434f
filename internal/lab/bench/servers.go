package bench

import (
	"time"

	"halden.example/bracket/internal/lab/launch"
)

// ServerLoad is what the servers used. The first two figures are the highest of any server.
type ServerLoad struct {
	CPUCores float64     `json:"server_cpu_cores"`
	RSSMB    float64     `json:"server_rss_mb"`
	Servers  []ServerUse `json:"servers"`
}

// ServerUse is one server's mean CPU after the warm-up, and its memory at its peak and at the end.
type ServerUse struct {
	CPUCores   float64 `json:"cpu_cores"`
	RSSMB      float64 `json:"rss_mb"`
	FinalRSSMB float64 `json:"final_rss_mb"`
}

func serverLoad(bySecond [][]launch.Usage, from time.Duration) ServerLoad {
	load := ServerLoad{Servers: []ServerUse{}}
	first, last := int(from/time.Second), len(bySecond)-1
	if last <= first {
		return load
	}
	for n, final := range bySecond[last] {
		use := ServerUse{
			CPUCores:   (final.CPU - bySecond[first][n].CPU).Seconds() / float64(last-first),
			FinalRSSMB: float64(final.ResidentBytes / 1e6),
		}
		for _, usage := range bySecond {
			use.RSSMB = max(use.RSSMB, float64(usage[n].ResidentBytes/1e6))
		}
		load.CPUCores, load.RSSMB = max(load.CPUCores, use.CPUCores), max(load.RSSMB, use.RSSMB)
		load.Servers = append(load.Servers, use)
	}
	return load
}

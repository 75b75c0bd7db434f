package station

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// The devices' traffic rides on messages that leave anyway: once in trafficEvery while it grows,
// and otherwise once in trafficAgain, for servers that have started since.
const trafficEvery, trafficAgain = time.Second, time.Minute

type trafficNews struct {
	told wire.Traffic
	at   clock.Time
}

func (h *Host) trafficNews(now clock.Time) wire.Traffic {
	if h.Traffic == nil {
		return wire.Traffic{}
	}
	traffic, since := h.Traffic(), now.Sub(h.traffic.at)
	if since < trafficEvery || traffic == h.traffic.told && since < trafficAgain {
		return wire.Traffic{}
	}
	h.traffic = trafficNews{traffic, now}
	return traffic
}

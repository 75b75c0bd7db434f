package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// The devices' traffic rides on messages that leave anyway: once in trafficEvery while it grows,
// and otherwise once in trafficAgain, for servers that have started since.
const trafficEvery, trafficAgain = time.Second, time.Minute

type trafficNews struct {
	told wire.Traffic
	at   clock.Time
}

// trafficNews goes to the first station's partition alone, since a site adds up those of all.
func (r *route) trafficNews(now clock.Time) wire.Traffic {
	h := r.host
	if h.Traffic == nil || len(h.routeOf) > 0 && h.routeOf[0] != r {
		return wire.Traffic{}
	}
	traffic, since := h.Traffic(), now.Sub(h.traffic.at)
	if since < trafficEvery || traffic == h.traffic.told && since < trafficAgain {
		return wire.Traffic{}
	}
	h.traffic = trafficNews{traffic, now}
	return traffic
}

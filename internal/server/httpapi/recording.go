package httpapi

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/record"
)

// replyIDs names the refusals that are made without the engine.
type replyIDs struct {
	origin uint64
	serial atomic.Uint64
}

func randomOrigin(server int) uint64 { return rand.Uint64()<<8 | uint64(uint8(server)) }

func (ids *replyIDs) next() string {
	return wire.ReplyID{Origin: ids.origin, Made: clock.Now(), Serial: ids.serial.Add(1)}.String()
}

// recordOf is to be added before its reply is sent, so that whoever has the id can look it up.
func recordOf(q *activeQuery, reply *api.Reply) record.Record {
	r := record.Of(&q.Request, reply)
	r.AtMs, r.Token, r.Address = time.Now().UnixMilli(), q.Owner, q.conn.name
	if q.Owner == standingCaller.Name {
		r.Question = q.Request.Client
	} else if q.Request.Client != q.conn.name {
		r.Client = q.Request.Client
	}
	return r
}

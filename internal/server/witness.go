package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/fieldlink"
)

const offerEvery, doubtEvery = 25 * time.Millisecond, 250 * time.Millisecond

// witnessJudge returns the hub's judge, which passes on to the cluster only what a server has signed.
func (s *server) witnessJudge(guards security) func(*fieldlink.Witness) bool {
	complain := rate.Sometimes{First: 3, Interval: time.Minute}
	return func(shown *fieldlink.Witness) bool {
		if shown == nil {
			s.cluster.HearNoWitness()
			return false
		} else if len(shown.Statement) == 0 {
			return false
		}
		w, err := guards.openWitness(shown)
		if err != nil {
			complain.Do(func() { slog.Warn("ignored a field process's witness of the registry", "cause", err) })
			return false
		}
		s.cluster.HearWitness(s.engine.ctx, w)
		return true
	}
}

// offerWitnesses tells the field of each committed change, until ctx ends.
// A revocation voids all that its key has signed, so those witnesses are replaced too, whichever server gave them.
func (s *server) offerWitnesses(ctx context.Context, guards security) {
	// Each witness costs every field process bytes and a write, so a long run of changes is told once a second.
	pace := rate.NewLimiter(1, 10)
	var told lineage.Witness
	var signed *fieldlink.Witness
	sound := func(w *fieldlink.Witness) bool { _, err := guards.openWitness(w); return err == nil }
	doubts := rate.Sometimes{Interval: doubtEvery}
	for clock.Sleep(ctx, offerEvery) {
		doubts.Do(func() {
			if s.hub.Doubt(sound); signed != nil && !sound(signed) {
				told, signed = lineage.Witness{}, nil
			}
		})
		if w := s.cluster.Witness(); w != told && w.Cluster != "" && pace.Allow() {
			next, err := guards.signWitness(w)
			if err != nil {
				slog.Warn("cannot sign a witness of the registry", "cause", err)
				continue
			}
			if !sound(next) { // It waits for a new key.
				continue
			}
			told, signed = w, next
		}
		offers := s.hub.Offer(func() *fieldlink.Witness {
			if s.cluster.Witness().Epoch != told.Epoch {
				return nil
			}
			return signed
		})
		if offers > 0 { // A process does not show it to the server that gave it.
			s.cluster.HearWitness(ctx, told)
		}
	}
}

// signWitness gives only a checksum on plain links, where any caller may change the registry anyway.
func (g security) signWitness(w lineage.Witness) (signed *fieldlink.Witness, err error) {
	signed = &fieldlink.Witness{Generation: w.Epoch, Serial: w.Serial(), Statement: w.Encode()}
	if g.identity == nil {
		signed.Signature = checksum(signed.Statement)
	} else {
		signed.Signature, signed.Signer, err = g.identity.SignStatement(signed.Statement)
	}
	return signed, err
}

func (g security) openWitness(signed *fieldlink.Witness) (w lineage.Witness, err error) {
	if g.identity != nil {
		err = g.identity.CheckStatement(signed.Statement, signed.Signature, signed.Signer)
	} else if !bytes.Equal(signed.Signature, checksum(signed.Statement)) {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		return w, err
	}
	return lineage.DecodeWitness(signed.Statement)
}

func checksum(statement []byte) []byte { return new(sha256.Sum256(statement))[:] }

// unlessOutranked withholds a reply whose query was let in before the inventory turned out to be old.
func (s *server) unlessOutranked(r *api.Reply) *api.Reply {
	if r == nil || !s.cluster.Outranked() {
		return r
	}
	refusal := r.WithoutBounds()
	if refusal.Reason = api.NoQuorum; r.Verdict != "" {
		refusal.Verdict = api.Unknown
	}
	return refusal
}

package fieldlink

import (
	"bytes"
	"cmp"

	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file witness.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Witness

const (
	maxWitness = 64 << 10
	// offersAtOnce spreads the news of a change over a large field.
	offersAtOnce = 100
)

// Witness is a server's signed word of the registry's last change. A field process keeps the latest, and shows it
// on every link before anything else, so that servers on old disks find out. It is never changed in place.
type Witness struct {
	// Generation and Serial order witnesses. They are all that a process reads.
	Generation uint64 `json:"generation"`
	Serial     uint64 `json:"serial"`
	// Statement is empty if the process has yet to be given one. Signer is a certificate.
	Statement []byte `json:"statement"`
	Signature []byte `json:"signature"`
	Signer    []byte `json:"signer"`
}

// Before reports whether other is later.
func (w *Witness) Before(other *Witness) bool {
	return cmp.Or(cmp.Compare(w.Generation, other.Generation), cmp.Compare(w.Serial, other.Serial)) < 0
}

// sendWitness leaves out a signer that is the same as the last.
func (s *stream) sendWitness(w *Witness) {
	s.send(func(_ *wire.Connection, to []byte) []byte {
		sent := *w
		if bytes.Equal(w.Signer, s.sentSigner) {
			sent.Signer = nil
		}
		s.sentSigner = w.Signer
		return appendNotice(to, witnessNotice, &sent)
	})
}

// witnessReader returns one connection's receiver of such notices.
func witnessReader(take func(*Witness) error) func([]byte) error {
	var signer []byte
	return func(data []byte) error {
		w := new(Witness)
		if len(data) > maxWitness {
			return wire.ErrMalformed
		} else if rest, err := w.UnmarshalMsg(data); err != nil || len(rest) > 0 {
			return wire.ErrMalformed
		}
		if len(w.Signer) > 0 {
			signer = w.Signer
		}
		w.Signer = signer
		return take(w)
	}
}

// OnWitness must come before Serve. A link carries nothing more until judge has returned, and said whether its witness is sound.
// judge gets nil for a process that keeps none.
func (h *Hub) OnWitness(judge func(*Witness) bool) { h.judge = judge }

func (h *Hub) takeWitness(l *link, w *Witness) error {
	if err := l.shows.Wait(l.ctx); err != nil {
		return err
	}
	if !h.judge(w) {
		w = new(Witness)
	}
	l.kept.Store(w)
	return nil
}

// Offer gives the current witness, unless that is nil, to some of the processes that use this server and lack it.
// current is asked after each one's own was judged, so a server that is behind cannot erase the proof of that.
func (h *Hub) Offer(current func() *Witness) (offers int) {
	for _, value := range h.links.Range {
		l := value.(*link)
		kept := l.kept.Load()
		if kept == nil || !l.used.Load() {
			continue
		}
		w := current()
		if w == nil || offers == offersAtOnce {
			break
		}
		if !w.Before(kept) && !bytes.Equal(w.Statement, kept.Statement) && l.kept.CompareAndSwap(kept, w) {
			l.sendWitness(w)
			offers++
		}
	}
	return offers
}

// Doubt has Offer replace the witnesses that are no longer sound, even with the same statement. It asks about one of each signer's.
func (h *Hub) Doubt(sound func(*Witness) bool) {
	signers := map[string]bool{}
	for _, value := range h.links.Range {
		l := value.(*link)
		kept := l.kept.Load()
		if kept == nil || len(kept.Signer) == 0 {
			continue
		}
		if _, asked := signers[string(kept.Signer)]; !asked {
			signers[string(kept.Signer)] = sound(kept)
		}
		if !signers[string(kept.Signer)] {
			l.kept.CompareAndSwap(kept, new(Witness))
		}
	}
}

// open puts a new connection into use.
func (l *Links) open(server int, s *stream) {
	l.showing.Lock()
	defer l.showing.Unlock()
	if l.kept != nil {
		s.sendWitness(l.kept)
	}
	if l.share != nil {
		s.sendShare(l.share)
	}
	l.streams[server].Store(s)
	l.dropShareAtLevel1()
	l.openClaims(s)
}

// takeWitness shows the other servers too, since one of them may be running on an old disk.
func (l *Links) takeWitness(from int, w *Witness) {
	l.showing.Lock()
	defer l.showing.Unlock()
	if l.kept == nil || w.Before(l.kept) {
		return
	}
	l.kept = w
	l.save(w)
	for server := range l.streams {
		if s := l.streams[server].Load(); s != nil && server != from {
			s.sendWitness(w)
		}
	}
}

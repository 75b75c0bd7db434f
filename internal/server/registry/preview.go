package registry

import (
	"bytes"
	"sync"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory"
)

// preview is the log on this server's disk, as it was read at the start. It may be old, so nothing is taken from it
// but the results of work on the very same bytes. That spares a start decoding its inventory three times.
type preview struct {
	// steps is the snapshot and then each entry.
	steps [][]byte
	site  *inventory.Site
	// snapshot encodes the state that they lead to.
	snapshot func() []byte
}

// Preview is Read for a log that the cluster will probably begin from. Call it before the registry is used.
// prepare does more of that beginning's work, and may be called on any goroutine.
func (r *Registry) Preview(replay func(cluster.LogReader)) (logged *State, prepare func()) {
	unreadable := false
	reader := &recorder{Registry: r.scratch(func(error) { unreadable = true })}
	if replay(reader); unreadable || reader.State().Site.Size() == 0 { // What cannot be read is reported when it is applied.
		return reader.State(), func() {}
	}
	p := &preview{steps: reader.steps, site: reader.State().Site, snapshot: sync.OnceValue(reader.Snapshot)}
	r.previewed.Store(p)
	return reader.State(), func() { p.snapshot() }
}

// heldSite is the one whose slices a snapshot is likeliest to have.
func (r *Registry) heldSite() *inventory.Site {
	if p := r.previewed.Load(); p != nil {
		p.snapshot() // A slice is recognised by the form in which it was encoded.
		return p.site
	}
	return r.State().Site
}

// recorder keeps what it is given.
type recorder struct {
	*Registry
	steps [][]byte
}

func (r *recorder) Restore(data []byte) {
	r.steps = [][]byte{data}
	r.Registry.Restore(data)
}

func (r *recorder) Apply(data []byte) {
	r.steps = append(r.steps, data)
	r.Registry.Apply(data)
}

// retracer is a scratch registry that does no work for as long as it is given the steps of the preview.
type retracer struct {
	*Registry
	// preview is nil once it has been left. Until then, followed counts its steps.
	preview  *preview
	followed int
}

func (r *retracer) Restore(data []byte) {
	if r.followed = 0; !r.follows(data) {
		r.Registry.Restore(data)
	}
}

func (r *retracer) Apply(data []byte) {
	if r.followed == 0 {
		r.leave()
	}
	if !r.follows(data) {
		r.Registry.Apply(data)
	}
}

func (r *retracer) Snapshot() []byte {
	if p := r.preview; p != nil && r.followed == len(p.steps) {
		return p.snapshot()
	}
	r.leave()
	return r.Registry.Snapshot()
}

// follows takes the preview's next step if that is data, and otherwise leaves the preview.
func (r *retracer) follows(data []byte) bool {
	if p := r.preview; p != nil && r.followed < len(p.steps) && bytes.Equal(p.steps[r.followed], data) {
		r.followed++
		return true
	}
	r.leave()
	return false
}

// leave does the work that was put off.
func (r *retracer) leave() {
	if r.preview != nil && r.followed > 0 {
		r.Registry.Restore(r.preview.steps[0])
		for _, data := range r.preview.steps[1:r.followed] {
			r.Registry.Apply(data)
		}
	}
	r.preview = nil
}

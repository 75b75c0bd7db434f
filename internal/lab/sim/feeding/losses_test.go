package feeding

import (
	"strings"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// numbering is the number that a subscriber expects next from a node, and whether it has missed a message since its last.
type numbering struct {
	next   uint64
	missed bool
}

// noteMessage traces a node's message, and notes a loss that its numbers do not show.
func (b *broker) noteMessage(c *connection, p publication, lost bool) {
	node := filterOf(p.topic)
	if c.aside || node == p.topic {
		return
	}
	payload, _ := sparkplug.Read(p.payload, 0)
	b.tracef("the broker %s %s, number %d, of %v", map[bool]string{false: "delivers", true: "loses"}[lost], p.topic, payload.Seq, p.measured.Sub(0))
	if strings.Contains(p.topic, "/NCMD/") || strings.Contains(p.topic, "/NDEATH/") {
		return
	}
	if c.numbers == nil {
		c.numbers = map[string]numbering{}
	}
	was, number := c.numbers[node], payload.Seq
	switch isCopy := p.measured == 0; {
	case lost:
		c.numbers[node] = numbering{was.next, was.missed || !isCopy}
	case isCopy:
		c.numbers[node] = numbering{number + 1, was.missed}
	default:
		if strings.Contains(p.topic, "/NBIRTH/") {
			b.bornAt = append(b.bornAt, b.now)
		} else if was.missed && number == was.next {
			if b.tracef("that loss left no gap"); len(b.faults) == 0 {
				b.gapless = append(b.gapless, node)
			}
		}
		c.numbers[node] = numbering{next: (number + 1) % 256}
	}
}

package mqtt

import (
	"fmt"
	"strings"
)

// choices counts the entries that its path chooses by name.
func (f *field) choices() int { return strings.Count(f.Field, "[") }

// contentOf notes which sources choose each entry of a message, by whatever connection they read it.
func (t *topic) contentOf(m *message) *document {
	content := &document{text: m.payload, tooLarge: m.tooLarge, readers: t.fields}
	for _, same := range t.everywhere() {
		for _, f := range same.fields {
			if f.choices() == 0 || content.check(f.Field) != nil {
				continue
			}
			for _, value := range content.find(f.Field) {
				value.end().choosers = append(value.end().choosers, f)
			}
		}
	}
	return content
}

// checkRivals fails if another path leads to the same value, which a sum would count twice. The one that names it more fully is believed.
func (f *field) checkRivals(value *document) error {
	for _, rival := range value.choosers {
		if rival.Field != f.Field && rival.choices() >= f.choices() {
			return fmt.Errorf("the source with json=%s reads the same entry; check both, and choose each entry by its name", rival.Field)
		}
	}
	return nil
}

// topicsLike returns the listeners for one topic on all the connections to its broker.
func (c *Client) topicsLike(at *broker, filter string) (found []*topic) {
	for _, b := range c.brokers {
		if b.Name != at.Name {
			continue
		} else if s := b.subscriptions[filter]; s != nil {
			found = append(found, s.listener.(*topic))
		}
	}
	return found
}

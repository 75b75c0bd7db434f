package mqtt

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// subject is what a message without a sensor's value is about. Where that is in doubt, its marks are the sensor's.
type subject int

const (
	maybeThis subject = iota
	// otherNumber may be a reading, or only the details of a fault. It explains a numeric quality that the source never declared.
	otherNumber
	otherValue
)

var (
	// detail matches the plain names of what a report of any meter's fault may hold.
	detail = regexp.MustCompile(`^(v|val|values?|data|payload|reading|result|t|ts|at|q|id|seq|msg)$|` +
		`err|fault|fail|reason|cause|message|detail|code|time|stamp|date|last|since|retr|qual|valid|good|status|state|online|connected`)
	ofTheDevice = regexp.MustCompile(`status|online|connected`)
)

// noteCompany keeps the names that come with the sensor's own value, which show no other subject.
func (f *field) noteCompany(value trail) {
	f.company = f.company[:0]
	for _, s := range value[:len(value)-1] {
		if s.list == nil {
			f.company = append(f.company, s.memberNames())
		}
	}
}

// subjectOf takes a missing value. Another's is one that has another name, is null, or is read by another sensor.
func (f *field) subjectOf(value trail) subject {
	at := value.firstMissing()
	if value[at].anothers {
		return otherValue
	}
	about := maybeThis
	for _, member := range f.otherFields(value[at-1].document) {
		if string(member.text) == "null" || value[0].leadsToASensor(member) {
			return otherValue
		} else if _, err := decimal(member.word()); err == nil {
			about = otherNumber
		}
	}
	return about
}

// otherFields returns the members that neither come with the sensor's value nor may tell of its fault.
func (f *field) otherFields(holder *document) (others []*document) {
	if holder.list != nil {
		return nil
	}
	for name, member := range holder.members {
		isOwn := slices.ContainsFunc(f.company, func(names []string) bool {
			_, found := slices.BinarySearch(names, name)
			return found
		})
		if !isOwn && !detail.MatchString(plainName(name)) {
			others = append(others, member)
		}
	}
	return others
}

// mayBeAnothers is false for a mark that is the whole device's, or is named after this value.
func (t trail) mayBeAnothers(mark *document) bool {
	name := plainName(mark.name)
	for i := range t[:len(t)-1] {
		if slices.ContainsFunc(t.stemsAt(i), func(stem string) bool {
			return stem != "" && strings.HasPrefix(name, stem) && !slices.Contains(qualityNames, name)
		}) {
			return false
		}
	}
	return !ofTheDevice.MatchString(name)
}

func (d *document) memberNames() []string {
	if d.names == nil {
		d.names = slices.Sorted(maps.Keys(d.members))
	}
	return d.names
}

// leadsToASensor is asked of a whole payload.
func (d *document) leadsToASensor(part *document) bool {
	if d.read == nil {
		d.read = map[*document]bool{}
		for _, f := range d.readers {
			for _, value := range d.find(f.Field) {
				for _, s := range value {
					d.read[s.document] = true
				}
			}
		}
	}
	return d.read[part]
}

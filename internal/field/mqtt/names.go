package mqtt

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory/source"
)

// Memory keeps what has been learnt of plain topics, across restarts. It must not wait.
type Memory interface {
	// Recall is empty if nothing is known.
	Recall(place, subject string) string
	Learn(place, subject, lesson string)
}

// Lessons is a Memory that lasts as long as its process. It is by place, and then by subject.
type Lessons map[string]map[string]string

// Recall implements Memory.
func (all Lessons) Recall(place, subject string) string { return all[place][subject] }

// Learn implements Memory.
func (all Lessons) Learn(place, subject, lesson string) {
	if all[place] == nil {
		all[place] = map[string]string{}
	}
	all[place][subject] = lesson
}

var (
	namesOfTags = []string{"name", "tag", "tagname", "tagid", "nodeid", "device", "deviceid", "devicename", "sensor", "sensorid", "meter", "meterid", "slaveid", "serial", "obis"}
	// Outside a list, these often belong to the message.
	namesOfChosen = slices.Concat([]string{"key", "n", "label", "address", "channel", "phase"}, namesOfTags)
	// In an entry that is chosen by another name, an id often numbers readings.
	namesOfEntries = slices.Concat([]string{"id"}, namesOfChosen)
)

func (f *field) recall(subject string) string { return f.config.Memory.Recall(f.place, subject) }
func (f *field) learn(subject, lesson string) { f.config.Memory.Learn(f.place, subject, lesson) }

// checkNames fails for good once two tags have been seen where a source looks, since nothing tells which of them it means.
func (f *field) checkNames(path string, to trail) error {
	if f.IgnoresNames || path == "" {
		return nil
	}
	varying := "the name that varies above " + path
	if f.Facts.Has(source.FixedPlaces) {
		varying += ", outside its lists"
	}
	compare := func(depth int, within string, holder *document, names []string) {
		for _, member := range names {
			if member == "serial" && isShellyStatus(holder) {
				member = "mac"
			}
			name := holder.usual(member)
			if name == nil || name == to.end() || name.isCompound() || name.word() == "null" {
				continue
			}
			subject, seen := fmt.Sprint(within, member, " at ", depth, " of ", path), fmt.Sprintf("%.500s", name.word())
			if first := f.recall(subject); first == "" {
				f.learn(subject, seen)
			} else if seen != first && f.recall(varying) == "" && (name.text[0] == '"' || isNumbered(member)) {
				f.learn(varying, within+holder.usual(member).name)
			}
		}
	}
	for i := len(to) - 2; i >= 0; i-- {
		names := namesOfTags
		switch {
		case to[i].placed && f.Facts.Has(source.FixedPlaces):
			continue
		case to[i].placed:
			names = namesOfEntries
		case to[i].chosen:
			names = namesOfChosen
		}
		compare(i, "", to[i].document, names)
		if tags := to[i].usual("tags"); tags != nil { // Telegraf's
			compare(i, "tags.", tags, namesOfEntries)
		}
	}
	if member := f.recall(varying); member != "" {
		return fmt.Errorf("values with different %q fields have come in its place; choose one, as in json=LIST[%[1]s=NAME].FIELD or json=[%[1]s=NAME].FIELD, or add names=ignore if they are all one tag", member)
	}
	return nil
}

// isNumbered is false for a member such as phase or meter, whose number would be a reading.
func isNumbered(member string) bool {
	return strings.HasSuffix(member, "id") || member == "address" || member == "channel" || member == "serial"
}

// isShellyStatus knows the status of a first-generation Shelly, whose serial counts its updates.
func isShellyStatus(d *document) bool { return d.usual("hasupdate") != nil && d.usual("mac") != nil }

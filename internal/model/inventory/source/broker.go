package source

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxTopicBytes bounds all that follows a broker's name in a source.
	MaxTopicBytes = 500
	// maxTopicLevels is within Mosquitto's limit, beyond which it ends the connection that other sensors share.
	maxTopicLevels = 200
	// SparkplugPrefix begins every topic of Sparkplug B.
	SparkplugPrefix = "spBv1.0/"
)

// Broker is one MQTT server, and how to talk to it.
type Broker struct {
	// Address is HOST:PORT.
	Address string
	// Plain turns off TLS.
	Plain bool
	// User is empty for an anonymous session. The password stays on the station.
	User string
	// Untimed ignores the timestamps of Sparkplug's nodes. Passive never asks them for a birth, and Unaudited only when one is needed.
	Untimed, Passive, Unaudited bool
}

// Published is a Topic or a Metric.
type Published interface {
	Fed
	Via() Broker
	// Place names the value, whichever way its broker is reached.
	Place() string
}

// Topic is a number in the messages of one MQTT topic.
type Topic struct {
	Broker Broker
	Name   string
	// Field is empty if the whole payload is the number. TimeField is empty if a message tells no time.
	Field, TimeField string
	// QualityField is empty to look for the usual ones, and "none" not to. Good has the only good qualities, between commas, unless it is empty.
	QualityField, Good string
	// IgnoresNames lets the names beside the value change.
	IgnoresNames bool
	Feeding
	conversion
}

// Metric is one of a Sparkplug B edge node, or of a device behind it.
type Metric struct {
	Broker                    Broker
	Group, Node, Device, Name string
	// NeedsStamps lets only a timestamp on a metric date a message.
	NeedsStamps bool
	Feeding
	conversion
}

func (t Topic) batch() batch  { return batch{line: t.Broker} }
func (m Metric) batch() batch { return batch{line: m.Broker} }

// Via implements Published.
func (t Topic) Via() Broker { return t.Broker }

// Via implements Published.
func (m Metric) Via() Broker { return m.Broker }

// Address implements Fed.
func (t Topic) Address() string {
	return fmt.Sprintf("mqtt://%v%q%q%q%q%q%t", t.Broker, t.Name, t.Field, t.TimeField, t.QualityField, t.Good, t.IgnoresNames)
}

// Address implements Fed.
func (m Metric) Address() string {
	return fmt.Sprintf("sparkplug://%v%q%q", m.Broker, m.path(), m.Name)
}

func (m Metric) path() string { return strings.TrimSuffix(m.Group+"/"+m.Node+"/"+m.Device, "/") }

// Place implements Published.
func (t Topic) Place() string {
	place := "topic " + t.Name + " at " + PlainAddress(t.Broker.Address)
	if t.Field != "" {
		return "field " + t.Field + " of " + place
	}
	return place
}

// Place implements Published.
func (m Metric) Place() string {
	return "metric " + m.Name + " of " + m.path() + " at " + PlainAddress(m.Broker.Address)
}

func parseTopic(place string, o options) (Source, error) {
	broker, name, err := parseBroker(place, o, "json", "time", "quality", "good", "names")
	switch {
	case err != nil:
		return nil, err
	case name == "" || strings.HasPrefix(name, "$share/"):
		return nil, errors.New("name the topic to which the value is published, as in mqtt://HOST/yard/t1")
	case strings.HasPrefix(name, SparkplugPrefix):
		return nil, errors.New("this topic is Sparkplug's; write sparkplug://HOST/GROUP/NODE?metric=NAME")
	case o["time"]+o["quality"] != "" && o["json"] == "":
		return nil, errors.New("time and quality name fields of a JSON payload, so name the value's field too, with json=FIELD")
	case o["good"] != "" && cmp.Or(o["quality"], "none") == "none":
		return nil, errors.New("good is a value of the quality's field, so name that too, with quality=FIELD")
	}
	names, namesErr := o.choice("names", "use", "ignore")
	feeding, feedingErr := o.feeding()
	conversion, conversionErr := o.conversion()
	return Topic{broker, name, o["json"], o["time"], o["quality"], o["good"], names == 1, feeding, conversion}, cmp.Or(namesErr, feedingErr, conversionErr)
}

func parseMetric(place string, o options) (Source, error) {
	broker, path, err := parseBroker(place, o, "metric", "stamps", "rebirth")
	ids := strings.Split(path, "/")
	switch {
	case err != nil:
		return nil, err
	case len(ids) < 2 || len(ids) > 3 || slices.Contains(ids, "") || o["metric"] == "" || strings.HasPrefix(path, SparkplugPrefix):
		return nil, errors.New("write sparkplug://HOST/GROUP/NODE?metric=NAME, or sparkplug://HOST/GROUP/NODE/DEVICE?metric=NAME")
	case o["deadband"] == "" || o["heartbeat_ms"] == "":
		return nil, errors.New("a Sparkplug node reports only changes, so give both deadband, the largest change that it leaves out (which may be 0), and heartbeat_ms, the longest that it may be silent")
	}
	stamps, stampsErr := o.choice("stamps", "use", "ignore")
	rebirth, rebirthErr := o.choice("rebirth", "ask", "wait", "needed")
	broker.Untimed, broker.Passive, broker.Unaudited, ids = stamps == 1, rebirth == 1, rebirth == 2, append(ids, "")
	feeding, feedingErr := o.feeding()
	conversion, conversionErr := o.conversion()
	return Metric{broker, ids[0], ids[1], ids[2], o["metric"], o["stamps"] != "" && stamps == 0, feeding, conversion}, cmp.Or(stampsErr, rebirthErr, feedingErr, conversionErr)
}

// parseBroker also returns what follows the host. Its errors quote neither, in case a password was put there.
func parseBroker(place string, o options, ownOptions ...string) (b Broker, path string, err error) {
	host, escaped, _ := strings.Cut(place, "/")
	if strings.Contains(host, "@") || o["password"] != "" {
		return b, "", errors.New("a source cannot hold a login, since the inventory is no secret; write user=NAME, and put the password in mqtt/HOST/NAME.password in the station's device folder")
	}
	if err := o.allow(append(ownOptions, "deadband", "heartbeat_ms", "scale", "offset", "security", "user")...); err != nil {
		return b, "", err
	}
	b = Broker{Plain: o["security"] == "none", User: o["user"]}
	u, hostErr := url.Parse("//" + strings.ToLower(host))
	path, err = url.PathUnescape(escaped)
	// A broker may end the connection, which other sensors share, at a topic with an unprintable character.
	unseen := func(r rune) bool { return !unicode.IsGraphic(r) }
	switch {
	case hostErr != nil || strings.Trim(u.Hostname(), ".") == "" || strings.Contains(host, "#"):
		return b, "", errors.New("the broker must be written as HOST or HOST:PORT")
	case err != nil || len(path) > MaxTopicBytes || !utf8.ValidString(path) || strings.ContainsFunc(path, unseen):
		return b, "", fmt.Errorf("a topic must be at most %d bytes of printable text (write ? as %%3F and %% as %%25)", MaxTopicBytes)
	case strings.Count(path, "/") >= maxTopicLevels:
		return b, "", fmt.Errorf("a topic may have at most %d levels", maxTopicLevels)
	case strings.ContainsAny(path, "+#"):
		return b, "", errors.New("a sensor has one topic, so its source cannot hold the wildcards + and #")
	case strings.Contains(escaped, "&"):
		return b, "", errors.New("the topic holds an &; begin the options with ?, or write & as %26")
	case !b.Plain && o["security"] != "":
		return b, "", fmt.Errorf("security %q: leave it out to use TLS, or write none", o["security"])
	case !userName.MatchString(b.User):
		return b, "", errors.New("user may hold only letters, digits and . _ @ -")
	case b.Plain && b.User != "":
		return b, "", errors.New("security=none cannot protect a user's password")
	case b.Plain:
		b.Address, err = hostPort(u, "1883")
	default:
		b.Address, err = hostPort(u, "8883")
	}
	return b, path, err
}

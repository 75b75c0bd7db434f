package source

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
)

// DeviceName is what a device on the sensor link calls itself. It also names the folder of its credentials.
type DeviceName string

// Linked is a point of a device that takes its own samples, and keeps its own promises over the sensor link.
type Linked struct {
	Device DeviceName
	Point  string
	// Free says that the device may signal every sample.
	Free bool
	Feeding
}

var deviceAndPoint = regexp.MustCompile(`^[A-Za-z0-9][\w.-]{0,63}/[\w.-]{1,32}$`)

func (l Linked) batch() batch { return batch{line: l.Device} }

// Address implements Fed.
func (l Linked) Address() string { return "sensor://" + string(l.Device) + "/" + l.Point }

// Convert implements Fed. A device compares its values with bands, so they are in the inventory's unit already.
func (Linked) Convert(raw float64) (float64, error) { return raw, nil }

func parseLinked(place string, o options) (Source, error) {
	if err := o.allow("deadband", "heartbeat_ms", "signals"); err != nil {
		return nil, err
	}
	if !deviceAndPoint.MatchString(place) {
		return nil, errors.New("in sensor://DEVICE/POINT, use letters, digits, dots, dashes and underscores: up to 64 for the device, beginning with a letter or digit, and up to 32 for the point")
	}
	device, point, _ := strings.Cut(place, "/")
	feeding, feedingErr := o.feeding()
	signals, signalsErr := o.choice("signals", "asked", "free")
	feeding.OwnClock = true
	return Linked{DeviceName(device), point, signals == 1, feeding}, cmp.Or(feedingErr, signalsErr)
}

package httpapi

import "testing"

func TestNoAlarmIsShownWithoutWaitingForItsSave(t *testing.T) {
	h, _ := newHandler(t, nil)
	for name, read := range map[string]func(){
		"one status":   func() { h.questionStatus("busy") },
		"all statuses": func() { h.questionStatuses() },
		"the counts":   func() { h.alarmReport() },
	} {
		waited := false
		h.AwaitHolds = func() { waited = true }
		if read(); !waited {
			t.Errorf("reading %s did not wait", name)
		}
	}
}

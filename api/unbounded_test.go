package api

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func TestRepliesSurviveJSON(t *testing.T) {
	for bounds, reply := range map[string]*Reply{
		`"low":null,"high":null`: NoServerReply(),
		`"low":0,"high":0`:       {Status: Answer, Sensors: 3},
	} {
		data, err := json.Marshal(reply)
		if err != nil || !strings.Contains(string(data), bounds) {
			t.Errorf("want %s, got %s, %v", bounds, data, err)
		}
		back := new(Reply)
		if err := json.Unmarshal(data, back); err != nil || !reflect.DeepEqual(back, reply) {
			t.Errorf("%s came back as %+v, %v", data, back, err)
		}
	}
}

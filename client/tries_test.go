package client

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
)

func TestEachTryIsTold(t *testing.T) {
	c, fakes := cluster(t, 2)
	home := c.streamed.homeOf(aQuestion.Query)
	fakes[home].reply.Store(refusal(api.NoQuorum, 9))
	var tries []int
	_, err := c.Query(WithTries(t.Context(), func(server int) { tries = append(tries, server) }), aQuestion)
	if err != nil || !slices.Contains(tries, 1-home) || fakes[home].queries.Load() > 0 && !slices.Contains(tries, home) {
		t.Errorf("the tries were %v, and gave %v", tries, err)
	}
}

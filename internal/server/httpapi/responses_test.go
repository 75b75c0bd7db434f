package httpapi

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/mailbox"
)

func TestInterimRefusalOvertakesTheResponsesThatAWriterIsBehindWith(t *testing.T) {
	var waiting unwritten
	ready := mailbox.New[*response]()
	for tag := range uint64(3 * writeEvery) {
		ready.Put(&response{tag: tag})
	}
	written, interim := waiting.next(ready.Take()), &response{activeQuery: activeQuery{reply: new(api.Reply)}}
	ready.Put(interim)
	for range 4 {
		written = append(written, waiting.more(ready)...)
	}
	if len(written) != 3*writeEvery+1 || written[writeEvery] != interim || written[writeEvery+1].tag != writeEvery {
		t.Errorf("%d were written, and the second write began with %+v", len(written), written[writeEvery])
	}
}

package chaos

import (
	"time"

	"halden.example/bracket/api"
)

// SendAndHangUp is SendAs for a caller that closes its connection after a while, and reads no reply. It leaves no record.
func (w *World) SendAndHangUp(client Client, server int, request api.Request, after time.Duration) {
	request.Client = client.Name
	question, err := w.catalog.Check(&request)
	if l := w.servers[server-1].life; l != nil && err == nil {
		c := &call{client: client, request: request, question: question, sent: w.Now(), done: true, gone: make(chan struct{})}
		w.after(after, func() { close(c.gone) })
		l.ask(c, nil, func(*api.Reply) {})
	}
}

// InHand counts the queries that callers are charged for at all the desks, and those that all the planners hold.
func (w *World) InHand() (charged, planned int) {
	for _, s := range w.servers {
		if l := s.life; l != nil {
			charged += l.desk.Unsettled()
			for _, r := range l.host.Runners() {
				if r.Node != nil {
					planned += r.Node.Pending()
				}
			}
		}
	}
	return charged, planned
}

package fieldlink

import "net"

// turnTaker is a connection whose user holds one of a few turns, except while it waits to read.
// So thousands of handshakes at once use only a few processors, and a slow one keeps no other waiting.
type turnTaker struct {
	net.Conn
	// turns is nil once the connection needs none.
	turns chan struct{}
}

func takeTurns(conn net.Conn, turns chan struct{}) *turnTaker {
	turns <- struct{}{}
	return &turnTaker{conn, turns}
}

func (t *turnTaker) Read(p []byte) (int, error) {
	if t.turns != nil {
		<-t.turns
		defer func() { t.turns <- struct{}{} }()
	}
	return t.Conn.Read(p)
}

func (t *turnTaker) finish() {
	<-t.turns
	t.turns = nil
}

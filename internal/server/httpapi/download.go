package httpapi

import (
	"net/http"
	"slices"
	"time"
)

// downloadPiece is small, so that a client on a slow link sees progress every second.
const downloadPiece = 4 << 10

// download sends a file for as long as its client keeps reading. Buffers on the way can hide that for minutes.
type download struct{ w http.ResponseWriter }

func startDownload(w http.ResponseWriter, contentType string) download {
	writeHeader(w, http.StatusOK, contentType)
	return download{w}
}

func (d download) Write(data []byte) (written int, err error) {
	control := http.NewResponseController(d.w)
	for piece := range slices.Chunk(data, downloadPiece) {
		_ = control.SetWriteDeadline(time.Now().Add(idleTimeout)) // Write reports a closed connection.
		n, err := d.w.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

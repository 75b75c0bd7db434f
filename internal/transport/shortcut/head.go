package shortcut

import (
	"bufio"
	"bytes"
	"net/http"
	"regexp"

	"golang.org/x/net/http/httpguts"
)

// longestBody leaves room for a head in net/http's buffer of 4 kB.
const longestBody = 2000

// head is one that has been parsed. Its text was before, the length of a body, and after.
type head struct {
	request       *http.Request
	before, after []byte
}

// match reports whether data begins with the same head, but for the length.
func (h *head) match(data []byte) (headBytes, bodyBytes int, ok bool) {
	if h == nil {
		return 0, 0, false
	}
	rest, ok := bytes.CutPrefix(data, h.before)
	digits := 0
	for ; digits < len(rest) && '0' <= rest[digits] && rest[digits] <= '9' && bodyBytes <= longestBody; digits++ {
		bodyBytes = 10*bodyBytes + int(rest[digits]-'0')
	}
	ok = ok && 0 < bodyBytes && bodyBytes <= longestBody && bytes.HasPrefix(rest[digits:], h.after)
	return len(h.before) + digits + len(h.after), bodyBytes, ok
}

// lengthLine finds the value of a Content-Length.
var lengthLine = regexp.MustCompile(`\r\n(?i:content-length): *([0-9]+)\r\n`)

// readHead reports false if data cannot begin a request that suits the shortcut. headBytes is zero if it may, but its head is not whole yet.
func (c *Call) readHead(data []byte) (headBytes, bodyBytes int, ok bool) {
	if headBytes, bodyBytes, ok = c.head.match(data); !ok {
		headBytes, bodyBytes, ok = c.parse(data)
	}
	if ok && headBytes > 0 && c.Request == nil {
		c.Request = c.head.request.WithContext(c.ctx)
		c.Request.Pattern = http.MethodPost + " " + c.loop.server.route.Path
		c.Request.RemoteAddr, c.Request.TLS = c.origin.RemoteAddr().String(), c.tls
	}
	return headBytes, bodyBytes, ok
}

func (c *Call) parse(data []byte) (headBytes, bodyBytes int, ok bool) {
	line := c.loop.server.line
	if common := min(len(data), len(line)); !bytes.Equal(data[:common], line[:common]) {
		return 0, 0, false
	}
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 { // net/http also ends a line, and so perhaps the head, at a bare newline.
		return 0, 0, bytes.Count(data, []byte("\n")) == bytes.Count(data, []byte("\r\n"))
	}
	text := data[:end+len("\r\n\r\n")]
	source := bytes.NewReader(text)
	in := bufio.NewReaderSize(source, len(text))
	r, err := http.ReadRequest(in)
	// A head may also end with bare newlines, and may give its length twice.
	lengths := bytes.Count(bytes.ToLower(text), []byte("content-length"))
	at := lengthLine.FindSubmatchIndex(text)
	if err != nil || in.Buffered()+source.Len() > 0 || lengths != 1 || at == nil || !c.loop.server.suits(r) || !wellFormed(r) {
		return 0, 0, false
	}
	text = bytes.Clone(text)
	r.Header.Del("Content-Length") // It would be that of one request alone.
	bodyBytes, r.Body, r.ContentLength = int(r.ContentLength), http.NoBody, 0
	c.head, c.Request = &head{request: r, before: text[:at[2]], after: text[at[3]:]}, nil
	// How long a match takes must tell nobody of another's secret.
	if r.Header["Authorization"] == nil && r.Header["Cookie"] == nil {
		c.loop.common = c.head
	}
	return len(text), bodyBytes, true
}

// wellFormed makes the checks that http.Server adds to those of http.ReadRequest.
func wellFormed(r *http.Request) bool {
	for name, values := range r.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return false
			}
		}
	}
	return r.Host != "" && httpguts.ValidHostHeader(r.Host)
}

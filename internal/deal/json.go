package deal

import "encoding/json"

// Requests and replies have one encoding, that of the HTTP interface. So a new field of theirs passes between servers by itself.

func toJSON(v any) (string, error) {
	data, err := json.Marshal(v)
	return string(data), err
}

func fromJSON[T any](text string) (v T, err error) {
	err = json.Unmarshal([]byte(text), &v)
	return v, err
}

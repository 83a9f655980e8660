package cloud

import (
	"net/http"
	"time"
)

// dater is an HTTP client that reads the cloud's own clock from the Date header of each reply.
// A time that the cloud names is counted from that, so this machine's clock need not be right.
type dater struct {
	client interface {
		Do(*http.Request) (*http.Response, error)
	}
	// ahead is how far that clock was ahead of this machine's, if dated.
	ahead time.Duration
	dated bool
}

func (d *dater) Do(request *http.Request) (*http.Response, error) {
	response, err := d.client.Do(request)
	if err != nil {
		return nil, err
	}
	date, garbled := http.ParseTime(response.Header.Get("Date"))
	// The header has whole seconds. Our clock stands if it is within that second, and otherwise its end counts, which errs early.
	d.ahead, d.dated = time.Until(date.Add(time.Second)), garbled == nil
	if !d.dated || (d.ahead > 0 && d.ahead <= time.Second) {
		d.ahead = 0
	}
	return response, nil
}

// doom records a deadline that the last reply has named.
func (d *dater) doom(word *Word, deadline time.Time, longest time.Duration) {
	word.Doomed, word.Deadline, word.Dated, word.Ahead = true, deadline, !d.dated, d.ahead
	word.Untimed, word.Longest = false, longest
}

package monitor

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// freshFor keeps any number of viewers to about one question a second for each planner.
const freshFor = 900 * time.Millisecond

// snapshot is the cluster at one moment.
type snapshot struct {
	*admin.Status
	// Now lets the page count down without trusting the browser's clock.
	Now     cluster.Millis `json:"now"`
	Clients *wire.Clients  `json:"clients"`
}

// view asks the cluster for its status, only while somebody is looking.
type view struct {
	ask    func(context.Context) (*admin.Status, error)
	sizing admin.Sizing

	mu     sync.Mutex
	taken  time.Time
	status *admin.Status
	err    error
}

func (v *view) current() (snapshot, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.taken) > freshFor {
		v.status, v.err = v.ask(context.Background()) // it gives up by itself
		if v.taken = time.Now(); v.err == nil {
			v.status.Pools = v.status.SumPools(v.sizing)
			v.status.Hotspots = v.status.Masked() // this port's password must not lead to the data
		}
	}
	if v.err != nil {
		return snapshot{}, v.err
	}
	return snapshot{v.status, cluster.Millis(time.Now().UnixMilli()), v.status.Clients}, nil
}

func (v *view) handler() http.Handler {
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		s, err := v.current()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(s)
	}))
}

//go:embed page
var pageFiles embed.FS

func page() http.HandlerFunc {
	files, _ := fs.Sub(pageFiles, "page")
	server := http.FileServerFS(files)
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		server.ServeHTTP(w, r)
	}
}

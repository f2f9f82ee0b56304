package rpcclient

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
)

// errBadURL quotes nothing, because in a URL that cannot be parsed, any part may be the password.
var errBadURL = errors.New("a URL has the form http://[USER:PASSWORD@]HOST[:PORT][/PATH][?key=API_KEY], or the same with " +
	"https; in a password, write any of / ? # % , with a percent escape, such as %2F")

// ParseURL parses the URL of a server. Its error does not quote the URL.
func ParseURL(address string) (*url.URL, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, errBadURL
	}
	// In http://desk:12/34@host, the start of the password passes for a port.
	if parsed.User == nil && parsed.Port() != "" && strings.Contains(address, "@") {
		return nil, errBadURL
	}
	return parsed, nil
}

// Origin returns the part of a URL that errors and logs may quote: its scheme, host and port. The user, the password, the
// path and the query can each hold a secret.
func Origin(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" {
		return "the URL"
	}
	return parsed.Scheme + "://" + parsed.Host
}

// HideSecrets leaves only the Origin of the URL that an error of net/http quotes, and returns the error.
func HideSecrets(err error) error {
	e, ok := errors.AsType[*url.Error](err)
	if !ok {
		return err
	}
	if e.Op == "parse" {
		return errBadURL
	}
	e.URL = Origin(e.URL)
	return err
}

// Join returns the URL of a path below a server's URL. Without a path it changes nothing, not even a last slash, by which
// a reverse proxy may choose the server.
func Join(address, path string) string {
	if path == "" {
		return address
	}
	if joined, err := url.JoinPath(address, path); err == nil {
		return joined
	}
	return address // A call reports what is wrong with it.
}

// maxRedirects is net/http's own limit.
const maxRedirects = 10

// checkRedirect repeats the whole request if a redirect only adds a slash to its path, as that of a reverse proxy does
// for a prefix. It follows no other redirect that turns a call into a GET, whose answer would say nothing of the call.
func checkRedirect(next *http.Request, via []*http.Request) (err error) {
	first := via[0]
	addsSlash := next.URL.Path == first.URL.Path+"/" && next.URL.Hostname() == first.URL.Hostname()
	switch {
	case addsSlash && len(via) == 1:
		next.URL, next.Method, next.Header = first.URL.JoinPath("/"), first.Method, first.Header.Clone()
		if next.GetBody, next.ContentLength = first.GetBody, first.ContentLength; first.GetBody != nil {
			next.Body, err = first.GetBody()
		}
		return err
	case next.Method != first.Method, len(via) >= maxRedirects:
		return http.ErrUseLastResponse
	}
	next.Header.Del("Referer") // It would tell another server the API key.
	return nil
}

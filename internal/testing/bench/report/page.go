package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageTemplate string

// HTML returns the report as one page, which needs no scripts and no other files.
func (r *Report) HTML() ([]byte, error) {
	t, err := template.New("page").Funcs(template.FuncMap{"nth": func(i int) int { return i + 1 }}).Parse(pageTemplate)
	if err != nil {
		return nil, err
	}
	var summary strings.Builder
	r.Print(&summary)
	slowest := 0.001
	for _, stage := range r.Stages {
		slowest = max(slowest, stage.P999Ms)
	}
	var page bytes.Buffer
	err = t.Execute(&page, map[string]any{
		"R": r, "Curve": r.Search.curve(), "Timeline": r.timeline(), "Slowest": slowest,
		"Summary": strings.TrimSpace(summary.String()),
	})
	return page.Bytes(), err
}

// seriesOf returns a series with one value for each item.
func seriesOf[T any](name string, items []T, value func(T) float64) series {
	s := series{name: name}
	for _, item := range items {
		s.values = append(s.values, value(item))
	}
	return s
}

// curve returns the chart of latency against load, or nil if there was no search.
func (s *Search) curve() *chart {
	if s == nil {
		return nil
	}
	latency := func(name, key string) series {
		return seriesOf(name, s.Trials, func(t Trial) float64 { return t.LatencyMs[key] })
	}
	rates := seriesOf("", s.Trials, func(t Trial) float64 { return t.Rate }).values
	c := chart{Title: "Latency against load, in ms", XUnit: "requests a second", Dots: true}
	c = c.draw(linear(1.03*slices.Max(rates), 10), rates, s.P99Ms,
		latency("p50", "p50"), latency("p99", "p99"), latency("p99 in the worst 10 s", "worstWindowP99"))
	return &c
}

// timeline returns the charts of the run, second by second, with its faults marked.
func (r *Report) timeline() []chart {
	end := float64(len(r.Seconds))
	x := linear(end, 12)
	middles := make([]float64, len(r.Seconds))
	for i := range middles {
		middles[i] = float64(i) + 0.5
	}
	var faults []axisLabel
	for i, f := range r.Faults {
		until := end
		if f.For != nil {
			until = min(end, f.At+*f.For)
		}
		faults = append(faults, axisLabel{x.toX(f.At), max(0, x.toX(until-f.At)), fmt.Sprint(i + 1)})
	}
	draw := func(title string, limitMs float64, all ...series) chart {
		return chart{Title: title, XUnit: "seconds", Faults: faults}.draw(x, middles, limitMs, all...)
	}
	charts := []chart{
		draw("Latency from the scheduled time, in ms",
			recoveredMs, r.latencies("p50"), r.latencies("p99"), r.latencies("max")),
		draw("Requests a second", 0,
			seriesOf("receipts", r.Seconds, func(s Second) float64 { return float64(s.Arrived) }),
			seriesOf("offered", r.Seconds, func(s Second) float64 { return float64(s.Offered) })),
	}
	if refusals := r.refusals(); len(refusals) > 0 {
		charts = append(charts, draw("Without a receipt, each second", 0, refusals...))
	}
	return charts
}

func (r *Report) latencies(key string) series {
	return seriesOf(key, r.Seconds, func(s Second) float64 {
		if s.Offered == 0 {
			return math.NaN()
		}
		return s.LatencyMs[key]
	})
}

func (r *Report) refusals() (all []series) {
	reasons := map[string]uint64{}
	for _, s := range r.Seconds {
		maps.Copy(reasons, s.Refused)
	}
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		all = append(all, seriesOf(reason, r.Seconds, func(s Second) float64 { return float64(s.Refused[reason]) }))
	}
	if slices.ContainsFunc(r.Seconds, func(s Second) bool { return s.Unanswered > 0 }) {
		all = append(all, seriesOf("unanswered", r.Seconds, func(s Second) float64 { return float64(s.Unanswered) }))
	}
	return all
}

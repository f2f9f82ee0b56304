package report

import (
	"fmt"
	"math"
	"strings"
)

// The size of a chart's plot, as page.html has it.
const plotWidth, plotHeight = 860, 190

// A chart holds what the page needs to draw lines, in the plot's own coordinates.
type chart struct {
	Title, XUnit   string
	XTicks, YTicks []mark
	Lines          []line
	Faults         []mark
	Limit          *mark
	Dots           bool
}

// A mark is a label at a place on one axis, or along a stretch of it.
type mark struct {
	At, Length float64
	Label      string
}

type line struct{ Name, Path string }

// A series has a value for each x. NaN leaves a gap.
type series struct {
	name string
	ys   []float64
}

// An axis maps values onto 0 to 1.
type axis struct {
	place func(float64) float64
	ticks []float64
}

// linear returns an axis from zero to top, with ticks at round numbers.
func linear(top float64, ticks float64) axis {
	top = max(top, 1)
	step := math.Pow(10, math.Floor(math.Log10(top/ticks)))
	for _, factor := range []float64{2, 2.5, 2} {
		if top/step > ticks {
			step *= factor
		}
	}
	a := axis{place: func(v float64) float64 { return v / top }}
	for i := 0.0; i*step <= top; i++ {
		a.ticks = append(a.ticks, i*step)
	}
	return a
}

// logarithmic returns an axis of whole decades.
func logarithmic(low, high float64) axis {
	from, to := math.Floor(math.Log10(max(low, 0.1))), math.Floor(math.Log10(high))+1
	a := axis{place: func(v float64) float64 { return max(0, math.Log10(v)-from) / (to - from) }}
	for decade := from; decade <= to; decade++ {
		a.ticks = append(a.ticks, math.Pow(10, decade))
		if decade < to && to-from <= 3 {
			a.ticks = append(a.ticks, 2*math.Pow(10, decade), 5*math.Pow(10, decade))
		}
	}
	return a
}

// draw fills in the lines and the y axis. With a limit, they are latencies, and the axis is logarithmic.
func (c chart) draw(x axis, xs []float64, limitMs float64, all ...series) chart {
	low, high := limitMs, limitMs
	for _, s := range all {
		for _, v := range s.ys {
			if !math.IsNaN(v) {
				low, high = min(low, v), max(high, v)
			}
		}
	}
	y := linear(1.1*high, 5)
	if limitMs > 0 {
		y = logarithmic(low, high)
		c.Limit = &mark{At: y.down(limitMs), Label: fmt.Sprint(limitMs, " ms")}
	}
	for _, tick := range x.ticks {
		c.XTicks = append(c.XTicks, mark{At: x.across(tick), Label: fmt.Sprintf("%.7g", tick)})
	}
	for _, tick := range y.ticks {
		c.YTicks = append(c.YTicks, mark{At: y.down(tick), Label: fmt.Sprintf("%.7g", tick)})
	}
	for _, s := range all {
		c.Lines = append(c.Lines, line{s.name, path(x, y, xs, s.ys)})
	}
	return c
}

func (a axis) across(v float64) float64 { return math.Round(10*plotWidth*a.place(v)) / 10 }
func (a axis) down(v float64) float64   { return math.Round(10*plotHeight*(1-a.place(v))) / 10 }

func path(x, y axis, xs, ys []float64) string {
	var text strings.Builder
	pen := "M"
	for i, v := range ys {
		if math.IsNaN(v) {
			pen = "M"
			continue
		}
		fmt.Fprintf(&text, "%s%g %g", pen, x.across(xs[i]), y.down(v))
		pen = "L"
	}
	return text.String()
}

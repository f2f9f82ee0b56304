package report

import (
	"fmt"
	"math"
	"strings"
)

// plotWidth and plotHeight are the size of a chart's plot area. They must match page.html.
const plotWidth, plotHeight = 860, 190

// A chart holds what the page needs to draw lines, in the plot's own coordinates.
type chart struct {
	Title, XUnit   string
	XTicks, YTicks []axisLabel
	Lines          []line
	Faults         []axisLabel
	Limit          *axisLabel
	Dots           bool
}

// An axisLabel is a label at a point on one axis, or along an interval of that axis.
type axisLabel struct {
	At, Length float64
	Label      string
}

type line struct{ Name, Path string }

// A series has a value for each x. NaN leaves a gap.
type series struct {
	name   string
	values []float64
}

// An axis maps values onto 0 to 1.
type axis struct {
	normalize func(float64) float64
	ticks     []float64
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
	a := axis{normalize: func(v float64) float64 { return v / top }}
	for i := 0.0; i*step <= top; i++ {
		a.ticks = append(a.ticks, i*step)
	}
	return a
}

// logarithmic returns a logarithmic axis that covers low to high in whole powers of ten.
func logarithmic(low, high float64) axis {
	from := math.Floor(math.Log10(max(low, 0.1)))
	to := math.Floor(math.Log10(high)) + 1
	a := axis{normalize: func(v float64) float64 { return max(0, math.Log10(v)-from) / (to - from) }}
	for decade := from; decade <= to; decade++ {
		a.ticks = append(a.ticks, math.Pow(10, decade))
		if decade < to && to-from <= 3 {
			a.ticks = append(a.ticks, 2*math.Pow(10, decade), 5*math.Pow(10, decade))
		}
	}
	return a
}

// draw fills in the lines and the y axis. If limitMs is above zero, the values are latencies: the axis is then
// logarithmic, and shows the limit.
func (c chart) draw(x axis, xs []float64, limitMs float64, all ...series) chart {
	low := limitMs
	high := limitMs
	for _, s := range all {
		for _, v := range s.values {
			if !math.IsNaN(v) {
				low = min(low, v)
				high = max(high, v)
			}
		}
	}
	y := linear(1.1*high, 5)
	if limitMs > 0 {
		y = logarithmic(low, high)
		c.Limit = &axisLabel{At: y.toY(limitMs), Label: fmt.Sprint(limitMs, " ms")}
	}
	for _, tick := range x.ticks {
		c.XTicks = append(c.XTicks, axisLabel{At: x.toX(tick), Label: fmt.Sprintf("%.7g", tick)})
	}
	for _, tick := range y.ticks {
		c.YTicks = append(c.YTicks, axisLabel{At: y.toY(tick), Label: fmt.Sprintf("%.7g", tick)})
	}
	for _, s := range all {
		c.Lines = append(c.Lines, line{s.name, path(x, y, xs, s.values)})
	}
	return c
}

// toX converts a value to a horizontal coordinate, rounded to one decimal.
func (a axis) toX(v float64) float64 { return math.Round(10*plotWidth*a.normalize(v)) / 10 }

// toY converts a value to a vertical coordinate, which counts from the top.
func (a axis) toY(v float64) float64 { return math.Round(10*plotHeight*(1-a.normalize(v))) / 10 }

// path returns the SVG path through the points, with a gap at each NaN.
func path(x, y axis, xs, values []float64) string {
	var text strings.Builder
	pen := "M"
	for i, v := range values {
		if math.IsNaN(v) {
			pen = "M"
			continue
		}
		fmt.Fprintf(&text, "%s%g %g", pen, x.toX(xs[i]), y.toY(v))
		pen = "L"
	}
	return text.String()
}

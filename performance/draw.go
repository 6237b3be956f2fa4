package main

import (
	"bytes"
	"errors"
	"image/color"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	vgdraw "gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// ceilingMillis is where a plot shows anything slower, failure included.
const ceilingMillis = 1000

var looks = map[string]vgdraw.GlyphStyle{
	"steadyhand": {Color: color.RGBA{0, 114, 178, 255}, Radius: 3, Shape: vgdraw.CircleGlyph{}},
	"baseline":   {Color: color.RGBA{130, 130, 130, 255}, Radius: 3, Shape: vgdraw.SquareGlyph{}},
	"etcd":       {Color: color.RGBA{213, 94, 0, 255}, Radius: 3, Shape: vgdraw.TriangleGlyph{}},
}

var xLabels = map[string]string{
	"load": "1 KB writes offered a second", "state": "GB stored", "clients": "clients", "replicas": "replicas",
}

// A figure is what one panel shows.
type figure struct {
	label string
	of    func(row) float64
	ticks []float64 // if any, the scale is logarithmic
}

var (
	p99    = figure{"p99, ms", func(r row) float64 { return min(r.P99, ceilingMillis) }, []float64{2, 5, 10, 25, 100, ceilingMillis}}
	memory = figure{"GiB in one replica", func(r row) float64 { return r.MemoryMiB / 1024 }, nil}
	cores  = figure{"replicas' cores per 10k/s", func(r row) float64 { return per10000(r.Cores, r) }, nil}
	client = figure{"clients' cores per 10k/s", func(r row) float64 { return per10000(r.ClientCores, r) }, nil}
)

// per10000 has no value for a system that has fallen behind, whose cores go on other things.
func per10000(cores float64, r row) float64 {
	if cores == 0 || r.Goodput < 0.9*r.Offered {
		return math.NaN()
	}
	return cores * 10000 / max(r.Goodput, 1)
}

func draw(rows []row, folder string) error {
	picture := func(name, experiment string, figures ...figure) error {
		return drawPicture(filepath.Join(folder, name+".svg"), rows, experiment, figures)
	}
	return errors.Join(picture("load", "load", p99), picture("cores", "load", cores, client),
		picture("state", "state", p99, cores, memory), picture("clients", "clients", p99, cores, memory),
		picture("replicas", "replicas", p99, cores, memory))
}

func drawPicture(path string, rows []row, experiment string, figures []figure) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return r.experiment != experiment })
	var panels []*plot.Plot
	for _, f := range figures {
		p, err := panel(rows, experiment, f)
		if err != nil {
			return err
		}
		panels = append(panels, p)
	}
	canvas := vgsvg.New(26*vg.Centimeter, 9*vg.Centimeter)
	whole := vgdraw.New(canvas)
	whole.SetColor(color.White)
	whole.Fill(whole.Path())
	const pad = 4 * vg.Millimeter
	tiles := vgdraw.Tiles{Rows: 1, Cols: len(panels), PadX: 2 * pad, PadTop: pad, PadBottom: pad, PadLeft: pad, PadRight: pad}
	for i, place := range plot.Align([][]*plot.Plot{panels}, tiles, whole)[0] {
		panels[i].Draw(place)
	}
	var svg bytes.Buffer
	if _, err := canvas.WriteTo(&svg); err != nil {
		return err
	}
	// Few machines have the font that the text was laid out in. These have the same widths.
	text := bytes.ReplaceAll(svg.Bytes(), []byte("Liberation Serif"), []byte("Liberation Serif,Times New Roman,Times,serif"))
	return os.WriteFile(path, text, 0o644)
}

// panel marks every run, and joins the medians.
func panel(rows []row, experiment string, f figure) (*plot.Plot, error) {
	p := plot.New()
	p.X.Label.Text, p.Y.Label.Text = xLabels[experiment], f.label
	p.Legend.Left, p.Legend.Top, p.Legend.Padding = true, f.ticks != nil, 2
	if experiment == "load" && f.ticks == nil { // these lines start high and end low
		p.Legend.Top, p.Legend.XOffs = true, 4.5*vg.Centimeter
	}
	p.Add(plotter.NewGrid())
	var xs []float64
	for _, system := range systems {
		var points plotter.XYs
		var commit string
		for _, r := range rows {
			if r.system == system && !math.IsNaN(f.of(r)) {
				points, xs, commit = append(points, plotter.XY{X: r.x, Y: f.of(r)}), append(xs, r.x), r.commit
			}
		}
		if len(points) == 0 {
			continue
		}
		marks, err := plotter.NewScatter(points)
		line, lineErr := plotter.NewLine(medians(points))
		if err = errors.Join(err, lineErr); err != nil {
			return nil, err
		}
		marks.GlyphStyle, line.Color, line.Width = looks[system], looks[system].Color, 1.5
		p.Add(line, marks)
		p.Legend.Add(system+" "+commit, line, marks)
	}
	if len(xs) == 0 {
		p.Title.Text = "not measured yet"
		return p, nil
	}
	slices.Sort(xs)
	if xs = slices.Compact(xs); len(xs) > 3 && f.ticks == nil { // a narrow panel has no room for them all
		xs = slices.DeleteFunc(xs, func(x float64) bool { return !slices.Contains([]float64{2500, 5e3, 10e3, 20e3, 60e3, 120e3}, x) })
	}
	p.X.Tick.Marker = ticks(xs)
	if experiment != "replicas" {
		p.X.Scale = plot.LogScale{}
	}
	p.X.Min, p.X.Max = p.X.Min*0.9, p.X.Max*1.05
	if f.ticks == nil {
		p.Y.Min, p.Y.Max = 0, p.Y.Max*1.25
	} else {
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, ticks(f.ticks)
		p.Y.Min, p.Y.Max = max(0.1, min(p.Y.Min, f.ticks[0])), max(p.Y.Max*1.25, 30)
	}
	return p, nil
}

// medians takes the worse of two middle values.
func medians(points plotter.XYs) (middle plotter.XYs) {
	byX := map[float64][]float64{}
	for _, p := range points {
		byX[p.X] = append(byX[p.X], p.Y)
	}
	for _, x := range slices.Sorted(maps.Keys(byX)) {
		slices.Sort(byX[x])
		middle = append(middle, plotter.XY{X: x, Y: byX[x][len(byX[x])/2]})
	}
	return middle
}

func ticks(values []float64) (marks plot.ConstantTicks) {
	for _, v := range values {
		label := strconv.FormatFloat(v, 'f', -1, 64)
		if v > 1000 {
			label = strconv.FormatFloat(v/1000, 'f', -1, 64) + "k"
		}
		marks = append(marks, plot.Tick{Value: v, Label: label})
	}
	return marks
}

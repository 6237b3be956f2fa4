// Package chart holds the look that the console and the lab's reports share, as a script and a
// style sheet that need nothing from the network. The folder uplot is uPlot 1.6.32, unchanged
// from its npm package, under the MIT licence that is beside it.
package chart

import _ "embed"

var (
	//go:embed uplot/LICENSE
	licence string
	//go:embed uplot/uPlot.iife.min.js
	libraryScript string
	//go:embed uplot/uPlot.min.css
	libraryStyle string
	//go:embed chart.js
	script string
	//go:embed theme.css
	style string
)

// Script defines timeChart and a few helpers, which chart.js describes.
func Script() string { return "/* uPlot\n" + licence + "*/\n" + libraryScript + "\n" + script }

// Style is the style sheet that goes with Script.
func Style() string { return libraryStyle + "\n" + style }

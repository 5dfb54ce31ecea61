// @ts-check
// Stacked bars along the clock.

import { svg } from './dom.js'
import { clock } from './format.js'

const height = 220
const left = 74, margin = 22, top = 12, bottom = height - 24

/** The room for each time along the bottom. */
const labelWidth = 120

/** @typedef {{tone: string, label: string, values: number[]}} Series */

/**
 * Returns a round step that cuts the range up to most into four parts or fewer.
 * @param {number} most
 */
function tickStep(most) {
  const unit = 10 ** Math.floor(Math.log10(most / 4))
  return Math.max(unit * ([1, 2, 5].find(n => n * unit >= most / 4) ?? 10), 1)
}

/**
 * @param {{id: string, title: string, start: number, step: number, width: number, format: (value: number) => string, limit?: number}} axes
 *   start and step are in ms, and a line is drawn at limit
 * @param {Series[]} series from the bottom up
 */
export function barChart({ id, title, start, step, width, format, limit = 0 }, series) {
  const right = width - margin, labels = width / labelWidth
  const totals = series[0].values.map((_, i) => series.reduce((total, s) => total + s.values[i], 0))
  const most = Math.max(...totals, limit, 1), tick = tickStep(most), ticks = Math.ceil(most / tick)
  const y = (/** @type {number} */ value) => bottom - (bottom - top) * value / (tick * ticks)
  const slot = (right - left) / Math.max(totals.length, 12), every = Math.ceil(Math.max(totals.length, 12) / labels)
  const time = (/** @type {number} */ i) => clock(start + i * step, step < 60000)
  const bars = totals.map((_, i) => {
    let below = 0
    return svg('g.stacked', {},
      svg('title', {}, `${time(i)}: ${series.map(s => `${s.label} ${format(s.values[i])}`).join(', ')}`),
      series.map(s => s.values[i] > 0 && svg('rect', { class: s.tone, x: left + slot * i, width: slot * 0.85, y: y(below += s.values[i]), height: y(0) - y(s.values[i]) })),
      i % every === 0 && svg('text.time', { x: left + slot * i, y: bottom + 16 }, time(i)))
  })
  return svg('svg.plot', { id, viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': `${title}, from ${time(0)} to ${time(totals.length)}, at most ${format(Math.max(...totals))}` },
    Array.from({ length: ticks + 1 }, (_, i) => svg('g', {},
      svg('line.rule', { x1: left, x2: right, y1: y(i * tick), y2: y(i * tick) }),
      svg('text.scale', { x: left - 8, y: y(i * tick) + 3 }, format(i * tick)))),
    bars,
    limit > 0 && svg('g.whole', {}, svg('title', {}, `Capacity: ${format(limit)}`), svg('line', { x1: left, x2: right, y1: y(limit), y2: y(limit) })))
}

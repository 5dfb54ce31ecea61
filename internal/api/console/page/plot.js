// @ts-check
// A move's convergence: what the destination lacked as each round began, on a logarithmic scale.

import { svg } from './dom.js'
import { bytes, num, seconds, span } from './format.js'

const width = 480, height = 340
const left = 58, right = width - 10, top = 44, bottom = height - 36

/** The scale starts below one page, and has a line at each factor of 16. */
const floor = 1024, step = 16

/** @param {Move} move @param {boolean} live */
export function plot(move, live) {
  const rounds = move.rounds ?? []
  const bars = rounds.map(r => ({
    kind: 'round', value: num(r.bytesLeft), label: String(r.number), time: `${seconds(r.began).toFixed(seconds(r.began) < 10 ? 2 : 1)} s`, title: `Round ${r.number}, ${span(seconds(r.began))} after the request`,
  }))
  if (live) bars.push({ kind: 'now', value: num(move.bytesLeft), label: 'now', time: '', title: 'Now' })
  else if (move.freeze) bars.push({ kind: 'pause', value: num(move.lastDeltaBytes), label: 'pause', time: '', title: 'The last delta' })

  const levels = (/** @type {number} */ value) => Math.log2(Math.max(value, floor) / floor) / Math.log2(step)
  const highest = Math.max(levels(Math.max(num(move.wholeBytes), ...bars.map(b => b.value))), 2)
  const y = (/** @type {number} */ value) => bottom - (bottom - top) * levels(value) / highest
  const slot = (right - left) / Math.max(bars.length, 5), thick = Math.min(slot * 0.62, 40)
  const x = (/** @type {number} */ i) => left + slot * (i + 0.5)
  const every = Math.ceil(46 / slot), last = bars.length - 1
  const labelled = (/** @type {number} */ i) => i === last || i % every === 0 && last - i >= every

  const lines = Array.from({ length: Math.floor(highest) + 1 }, (_, i) => floor * step ** i).map(value => svg('g', {},
    svg('line.rule', { x1: left, x2: right, y1: y(value), y2: y(value) }),
    svg('text.scale', { x: left - 8, y: y(value) + 2 }, bytes(value))))
  const whole = move.wholeBytes && svg('g.whole', {},
    svg('line', { x1: left, x2: right, y1: y(num(move.wholeBytes)), y2: y(num(move.wholeBytes)) }),
    svg('text', { x: right, y: y(num(move.wholeBytes)) - 6 }, `a plain copy: ${bytes(move.wholeBytes)}`))
  const summary = `Bytes left at each round: ${bars.map(b => `${b.label}, ${bytes(b.value)}`).join('; ')}`
  return svg('svg.plot', { id: 'plot', viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': summary },
    svg('text.caption', { x: 6, y: 16 }, 'Left to send at each round, before encoding'),
    lines, whole,
    svg('text.scale', { x: left - 8, y: bottom + 16 }, 'round'),
    svg('text.scale', { x: left - 8, y: bottom + 30 }, 'began'),
    bars.map((b, i) => svg('g.bar', { class: b.kind },
      svg('title', {}, `${b.title}: ${bytes(b.value)} left`),
      svg('rect', { x: x(i) - thick / 2, y: y(b.value), width: thick, height: bottom - y(b.value), rx: 3 }),
      svg('circle', { cx: x(i), cy: y(b.value), r: 3.5 }),
      labelled(i) && [svg('text.tick', { x: x(i), y: bottom + 16 }, b.label), svg('text.time', { x: x(i), y: bottom + 30 }, b.time)])),
    svg('polyline.trend', { points: bars.map((b, i) => `${x(i)},${y(b.value)}`).join(' ') }))
}

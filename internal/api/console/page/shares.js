// @ts-check
// What the rush's report and its forecast show alike.

import { h } from './dom.js'
import { count, num, percent, rate, seconds, span } from './format.js'
import { badge, card, key, legend, muted, traffic } from './parts.js'
import { barChart } from './series.js'

/** The share on time that a cluster should reach, in percent. */
export const goal = 97

/** @param {number | undefined} share */
export const shareBadge = share => share === undefined ? muted('–') : badge(percent(share), share >= goal ? 'good' : 'bad')

/** @param {LinkReport} l */
export const linkName = l => `${l.site} ${l.direction}`

/** @param {RushReport} r @param {LinkReport[]} links those to plot */
export function charts(r, links) {
  const axes = { start: Date.parse(r.seriesStart), step: seconds(r.step) * 1000, width: 1200 / (1 + links.length) }
  const verdicts = [{ tone: 'good', label: 'On time', values: r.onTimeSeries }, { tone: 'bad', label: 'Late', values: r.lateSeries }]
  /** @param {LinkReport} l */
  const load = l => barChart({ ...axes, id: `load-${l.direction}`, title: `The load of ${linkName(l)}`, format: value => rate(value / 8), limit: 8 * num(l.use.capacity) },
    [l.moveSeries, l.copyAheadSeries, l.userSeries].map((series, i) => ({ tone: traffic[i][0], label: traffic[i][2], values: series.map(value => 8 * num(value)) })))
  return h('div.charts', {},
    card(`Requests in each ${span(seconds(r.step))}`, key(verdicts), barChart({ ...axes, id: 'requests', title: 'Moves requested', format: count }, verdicts)),
    links.map(l => card(`Link: ${linkName(l)}`, legend(), load(l))))
}

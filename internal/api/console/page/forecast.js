// @ts-check
// Whether the next day's moves will be on time, as things are or as they might be.

import { h } from './dom.js'
import { ago, bytes, clock, count, num, percent, plural, seconds, span, sum } from './format.js'
import { route } from './move.js'
import { button, card, empty, figures, meter, muted, notice, row, staleness, table } from './parts.js'
import { charts, goal, shareBadge } from './shares.js'
import { cluster, href, narrow, poll, redraw } from './state.js'

/** Each forecast takes seconds of the operator's machine. */
const refreshEvery = 300000
const shownSites = 8, shownMoves = 25

/** Counts the times that the operator has asked for a new forecast. */
let replays = 0

/** Returns the orders that a forecast rests on. */
const orders = () => JSON.stringify(cluster.sites.map(({ site }) => [site.name, site.uplinkMbit, site.downlinkMbit, site.copyAheadOff, site.draining, site.movesPaused]))

/** @param {Record<string, string>} params */
function whatIf({ faster = '', mbit = '', commuters = '' }) {
  /** @param {string} id @param {string} value @param {import('./dom.js').Attributes} range */
  const number = (id, value, range) => h('input', { id, type: 'number', value, step: 'any', ...range, onchange: event => narrow({ [id]: event.target.value }) })
  return h('div.tools.suppose', {},
    h('label', {}, 'What if the link of', h('select', { id: 'faster', onchange: event => narrow({ faster: event.target.value }) },
      ['', ...cluster.sites.map(k => k.site.name)].map(value => h('option', { value, selected: value === faster }, value || 'Choose…')))),
    h('label', {}, 'had', number('mbit', mbit, { min: 1 }), 'Mbit/s,'),
    h('label', {}, 'or there were', number('commuters', commuters, { min: 0.1, max: 10, placeholder: 1 }), 'times the commuters?'),
    (faster || mbit || commuters) && button('As it is', () => narrow({ faster: '', mbit: '', commuters: '' }), { class: 'quiet' }))
}

/** @param {LinkDemand | undefined} d */
function demand(d) {
  if (!d) return muted('–')
  const part = num(d.dueBytes) / num(d.roomBytes), text = `${bytes(d.dueBytes)} of ${bytes(d.roomBytes)}`
  return h('span.gist', { title: `By ${clock(d.by, false)}` }, meter([[part > 1 ? 'bad' : 'moves', part]], text), muted(text))
}

/** @param {SiteForecast} s */
function need(s) {
  if (num(s.onTimePercent) >= goal) return muted('enough')
  if (s.neededMbit === s.mbit) return muted(2 * num(s.lateWithRoom) >= num(s.late) ? 'enough; nodes are slow' : 'enough; other links are short')
  if (!s.neededMbit) return 'no rate is enough'
  return button(`needs ${s.neededMbit} Mbit/s`, () => narrow({ faster: s.site, mbit: String(s.neededMbit) }), { 'aria-label': `Suppose ${s.neededMbit} Mbit/s at ${s.site}` })
}

/** @param {SiteForecast[]} sites @param {SiteForecast} chosen @param {Record<string, string>} params */
function siteCard(sites, chosen, params) {
  const rows = sites.slice(0, params.links ? sites.length : shownSites).map(s => row({ 'data-key': s.site, class: s === chosen && 'chosen' },
    h('a.name', { href: href('rush', { ...params, link: s.site }), 'aria-current': s === chosen && 'true' }, s.site),
    count(num(s.moves)), shareBadge(s.onTimePercent), demand(s.in), demand(s.out), `${s.inMbit === s.outMbit ? s.mbit : `${s.inMbit} in, ${s.outMbit} out`} Mbit/s`, need(s)))
  return card('Sites', muted('Bytes due, against what the link can carry by then'),
    h('div', { id: 'outlook' }, table(['Site', '#Moves', '#On time', 'Due in', 'Due out', '#Link', `For ${goal}%`], rows)),
    sites.length > rows.length && h('footer', {}, button(`Show all ${sites.length}`, () => narrow({ links: 'all' }))))
}

/** @param {Move[]} late */
const lateCard = late => card('Who will be late', muted('The longest wait first'), h('div', { id: 'late' },
  table(['User', 'Desktop', 'Route', 'Leaves about', '#Waits'], late.slice(0, shownMoves).map(m => row({ 'data-key': `${m.desktop} ${m.requested}`, class: 'pick' },
    h('a.name', { href: href('desktop', { name: m.desktop }) }, m.user ?? m.desktop), m.desktop, route(m), clock(m.requested, false), (m.ended ? '' : 'over ') + span(seconds(m.took)))))),
late.length > shownMoves && h('footer', {}, muted(`For all ${count(late.length)}, run `, h('code', {}, 'driftdesk rush forecast --json'), '.')))

/** @param {Record<string, string>} params */
export function forecast(params) {
  const linkMbit = params.faster && params.mbit ? { [params.faster]: Number(params.mbit) } : {}
  const commuters = Number(params.commuters || 1)
  if (!(commuters > 0)) return [whatIf(params), notice('warn', 'The factor for commuters must be above 0.')]
  const answer = poll('ForecastRush', { linkMbit, commuters }, refreshEvery, 0, orders() + replays), f = answer.value
  if (!f) return [whatIf(params), staleness(answer) ?? empty('Playing the next day…')]
  const r = f.expected, { total } = r, sites = (f.sites ?? []).filter(s => s.moves), chosen = sites.find(s => s.site === params.link) ?? sites[0]
  const short = sites.filter(s => num(s.neededMbit) > s.mbit), slow = sum(sites, s => s.lateWithRoom) / 2
  return [
    whatIf(params),
    staleness(answer),
    h('div.tools', {}, h('span.muted', { id: 'age' }, `Played ${ago(answer.heard ?? 0)}.`), h('span.muted', {}, 'Links only: it cannot foresee a first lack of cores.'), button('Play again', () => { replays++; redraw() }, { id: 'replay', class: 'quiet' })),
    f.closedSites && notice('bad', `Closed: ${f.closedSites.join(', ')}. No move arrives while a site is drained or its moves are paused, and this forecast supposes that it is open again.`),
    r.unreachableSites && notice('warn', `No answer from ${r.unreachableSites.join(', ')}. Trips from and to there are left out.`),
    r.lostSites && notice('warn', `Declared lost: ${r.lostSites.join(', ')}. Trips from and to there are left out.`),
    slow > 0 && notice('warn', `Slow nodes: ${count(slow)} of the late moves, which their links would carry in time.`),
    Boolean(f.unmeasured) && notice('warn', `The churn of ${plural(num(f.unmeasured), 'desktop')} has not been measured yet, and is guessed.`),
    h('section.card.totals', {}, figures([
      ['Expected on time', h('span', { id: 'expected' }, total.onTimePercent === undefined ? '–' : percent(total.onTimePercent)), `of ${plural(num(total.onTime) + num(total.late), 'move')} by ${clock(r.until, false)}`],
      ['Expected late', count(num(total.late)), `not there within ${span(seconds(r.dueWithin))}`],
      ['Median wait', total.wait ? span(seconds(total.wait.median)) : '–', total.wait && `95%: ${span(seconds(total.wait.p95))}`],
      ['Links too small', count(short.length), `for ${goal}% on time`],
      ['Left out', count(num(f.staying)), 'pinned, or with no trip expected'],
    ])),
    ...chosen ? [charts(r, (r.links ?? []).filter(l => l.site === chosen.site)), siteCard(sites, chosen, params), f.late && lateCard(f.late)]
      : [h('section.card', {}, empty('No trip is expected. A desktop’s routine is learnt from its moves, or given with its commute.'))],
  ]
}

// @ts-check

import { h } from './dom.js'
import { count, plural, rate, seconds, span, sum, word } from './format.js'
import { map } from './map.js'
import { inFlight, moveCard, moveTable } from './move.js'
import { adviceOf, alarmsOf, card, carried, empty, figures, isCritical, lastHeard, legend, muted, notice, staleness } from './parts.js'
import { aboutSilence } from './silent.js'
import { cluster, href, isOld, isSilent, poll, silentDesktops } from './state.js'

const shownMoves = 40
const shownAlarms = 4

/** Returns the moves that the sites have told of: those in flight, the furthest first, and then the latest to end. */
function knownMoves() {
  /** @type {Map<string, Move>} */
  const moves = new Map()
  for (const known of cluster.sites) {
    for (const m of known.moves ?? []) {
      const key = `${m.desktop} ${m.id}` // both ends may tell of a move that has just arrived
      if (!moves.get(key)?.ended) moves.set(key, { ...m, old: (isOld(known) || isSilent(known)) && inFlight(m) })
    }
  }
  const rank = (/** @type {Move} */ m) => m.ended ? 3 : m.old ? 2 : word(m.state) === 'waiting' ? 1 : 0
  const time = (/** @type {Move} */ m) => m.ended ? -Date.parse(m.ended) : Date.parse(m.requested)
  return [...moves.values()].sort((a, b) => rank(a) - rank(b) || time(a) - time(b))
}

/** @param {string} filter of the list of desktops @param {number} n */
const tally = (filter, n) => h('a', { id: filter, href: href('desktops', { filter }), class: n > 0 && 'alert' }, count(n))

/** @param {typeof cluster.sites} sites @returns {Parameters<typeof figures>[0][number]} */
function exposed(sites) {
  if (sites.some(k => k.site.offsite?.noOtherSite)) return ['Exposed', h('span', { id: 'exposed' }, 'all'), 'one site, so no off-site copies']
  return ['Exposed', tally('exposed', sum(sites, k => k.site.offsite?.missingGoal)), 'no recent off-site copy']
}

/** @param {Move[]} moves */
function totals(moves) {
  const { sites } = cluster, fresh = sites.filter(k => !isOld(k)), nodes = sites.flatMap(k => k.site.nodes ?? [])
  const up = fresh.flatMap(k => k.site.nodes ?? []).filter(n => n.up).length
  const degraded = sum(sites, k => k.site.degradedDesktops), silent = sites.filter(isSilent)
  const old = sum(sites.filter(k => isOld(k) || isSilent(k)), k => k.site.desktops)
  const away = silentDesktops()
  const freezes = moves.filter(m => m.freeze).map(m => seconds(m.freeze)).sort((a, b) => a - b)
  return figures([
    ['Sites answering', h('span', { id: 'sites' }, `${fresh.filter(k => !isSilent(k)).length} of ${sites.length}`), `${up} of ${plural(nodes.length, 'node')} up`],
    ['Desktops', h('a', { id: 'total', href: href('desktops') }, count(sum(sites, k => k.site.desktops))),
      old ? `${count(old)} as last heard` : degraded ? `${count(degraded)} short of replicas` : silent.length ? 'at the sites that answer' : 'none short of replicas'],
    ['Out of reach', [tally('unreachable', away.known + sum(sites, k => isSilent(k) ? 0 : k.site.unreachableDesktops)), away.more && '+'],
      silent.length ? `with ${plural(silent.length, 'silent site')}` : 'with no live host'],
    ['Rebooted', tally('rebooted', sum(sites, k => k.site.rebootedDesktops)), 'in the last 24 hours'],
    exposed(fresh),
    ['Moves in flight', h('a', { href: href('desktops', { filter: 'moving' }) }, count(sum(fresh, k => k.site.moves))), `${rate(sum(fresh, k => k.in?.moves))} on the links`],
    ['Between sites', rate(sum(fresh, k => carried(k.in))), `${rate(sum(fresh, k => k.in?.copyingAhead))} copying ahead`],
    ['Median freeze', freezes.length ? span(freezes[(freezes.length - 1) >> 1]) : '–', freezes.length ? `of ${freezes.length} recent, the longest ${span(Math.max(...freezes))}` : 'no recent arrivals'],
  ])
}

function alarms() {
  const line = (/** @type {string} */ tone, /** @type {string} */ site, /** @type {import('./dom.js').Leaf[]} */ ...text) => notice(tone, h('a', { href: href('nodes', { site }) }, site), ' ', text)
  const raised = cluster.sites.filter(k => !k.error).flatMap(k => alarmsOf(k.site).map(a => ({ ...a, site: k.site.name }))).sort((a, b) => Number(isCritical(b)) - Number(isCritical(a)))
  const all = [
    ...cluster.sites.filter(k => k.error).map(k => line('bad', k.site.name, k.heard ? `is unreachable, ${lastHeard(k)}. Its figures are old.` : 'is unreachable, and is left out of the totals.', aboutSilence(k))),
    ...raised.map(a => line(isCritical(a) ? 'bad' : 'warn', a.site, `· ${a.text}`, adviceOf(a))),
  ]
  const off = cluster.sites.filter(k => k.site.copyAheadOff).map(k => k.site.name)
  return h('div.alarms', { id: 'alarms' },
    off.length > 0 && notice('warn', h('b', {}, `Copying ahead is off at ${off.length === cluster.sites.length ? 'every site' : off.join(', ')}. `),
      'Standbys grow old, so moves take longer. To turn it on, run ', h('code', {}, 'driftdesk site uplink SITE --copy-ahead'), '.'),
    all.slice(0, shownAlarms),
    all.length > shownAlarms && notice('', h('a', { href: href('nodes', { only: 'trouble' }) }, `${all.length - shownAlarms} more`)))
}

/**
 * The move that the page chose by itself. It stays for a moment after it ends.
 * @type {Move | undefined}
 */
let featured
const linger = 5000

/** @param {Move[]} moves */
function feature(moves) {
  const same = moves.find(m => m.id === featured?.id && m.desktop === featured.desktop)
  const lively = same && (same.ended ? Date.now() - Date.parse(same.ended) < linger : !same.old && word(same.state) !== 'waiting')
  const aimedAt = document.querySelector('#cancel:is(:hover, :focus)') // or the button could come to mean another move
  return featured = same && (lively || aimedAt) ? same : moves[0]
}

/** @param {Record<string, string>} params */
export function overview({ name, move: id }) {
  const moves = knownMoves(), listed = name ? moves.find(m => m.desktop === name && m.id === id) : feature(moves)
  const desktop = name ?? listed?.desktop
  const answer = desktop ? poll('GetDesktop', { name: desktop, withDeleted: true }, listed?.ended ? 2000 : 400) : {}
  const chosen = answer.value?.desktop.moves?.find(m => m.id === (id ?? listed?.id)) ?? listed
  const flying = moves.filter(inFlight).slice(0, shownMoves / 2), shown = [...flying, ...moves.filter(m => m.ended).slice(0, shownMoves - flying.length)]
  return [
    h('h1.unseen', {}, 'Overview'),
    h('section.card.totals', {}, totals(moves)),
    alarms(),
    h('div.split', {},
      card('Sites', [muted('Rings: link load, in on the left and out on the right'), legend()], map(cluster.sites, moves)),
      chosen ? moveCard({ ...chosen, old: listed?.old || Boolean(answer.error) }, staleness(answer), chosen === listed) : card('Convergence', null, staleness(answer), empty('A move’s rounds are plotted here. ', h('a', { href: href('desktops') }, 'Choose a desktop to move.')))),
    card('Moves', h('a', { href: href('desktops', { filter: 'moving' }) }, 'All in flight'),
      shown.length ? moveTable(shown, chosen, m => href('overview', { name: m.desktop, move: m.id })) : empty('No desktop has moved yet.')),
  ]
}

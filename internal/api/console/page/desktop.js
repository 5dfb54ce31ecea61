// @ts-check
// One desktop, with its standbys, its moves and its snapshots.

import { moveDesktop } from './actions.js'
import { h } from './dom.js'
import { ago, bytes, date, num, seconds, span } from './format.js'
import { inFlight, moveCard, moveTable } from './move.js'
import { badge, button, card, empty, figures, muted, notice, row, staleness, stateBadge, table, troubleOf } from './parts.js'
import { snapshots } from './snapshots.js'
import { powerButtons } from './power.js'
import { cluster, href, isSilentSite, may, poll } from './state.js'

const recalledMoves = 1000

/** @param {Standby} s @param {boolean} old */
function standbyState(s, old) {
  if (old) return badge('old')
  if (s.error || isSilentSite(s.site)) return [badge('unreachable'), h('span.prose', {}, s.error)]
  if (s.obstacle) return [badge('blocked', 'warn'), h('span.prose', {}, s.obstacle)]
  if (!s.keeper) return badge(s.refreshed ? 'planned' : 'no copy')
  if (!s.refreshed) return badge('resting')
  return s.compared ? badge('kept fresh', 'good') : badge('unconfirmed')
}

/** @param {Standby} s @param {boolean} old */
function standbyRow(s, old) {
  return row({ 'data-key': s.site, class: old && 'old' }, s.site, standbyState(s, old), s.keeper ?? muted('–'),
    s.compared ? bytes(s.bytesBehind) : muted('–'), muted(s.compared ? ago(s.compared) : '–'), muted(s.diskAsOf ? ago(s.diskAsOf) : '–'))
}

/** @param {string} name @param {boolean} old */
function standbys(name, old) {
  const answer = poll('ListStandbys', { name }, 2000), list = answer.value?.standbys
  return card('Standbys', muted('A move to one sends only what has changed'), h('div', { id: 'standbys' }, staleness(answer),
    list ? table(['Site', 'State', 'Keeper', '#Behind by', '#Compared', '#Checkpoint'], list.map(s => standbyRow(s, old || Boolean(answer.error)))) : !answer.error && empty(answer.value ? 'No other site has a copy.' : 'Asking the sites…')))
}

/** @param {Desktop} d */
const stalls = d => d.stalls && card('Stalls', muted('Stops of over 500 ms'), table(['Cause', '#Length', '#Ended'],
  [...d.stalls].reverse().map(s => row({}, [s.rebooted && badge('rebooted', 'warn'), h('span.prose', {}, s.cause)], (s.lengthAtMost ? 'at least ' : '') + span(seconds(s.length)), muted(ago(s.ended))))))

/** @param {Desktop} d */
function outlook({ outlook: o, bookings }) {
  const plan = o?.staysBecause ? `It does not go ahead now: ${o.staysBecause}` : o?.goesAhead && `It goes ahead to ${o.goesAheadTo} from ${date(o.goesAhead)}`
  const weekday = new Intl.DateTimeFormat(undefined, { weekday: 'short', hour: '2-digit', minute: '2-digit' })
  return (o?.trips || bookings) && card('Its user’s week', plan && muted(plan), h('div', { id: 'outlook' },
    o?.trips && table(['Expected', 'At', '#Chance'], o.trips.map(t => row({}, weekday.format(new Date(t.time)), t.to, `${Math.round(100 * num(t.chance))}%`))),
    bookings && table(['Booked', 'At'], bookings.map(b => row({}, b.date, b.site ?? 'home')))))
}

/** @param {Timestamp} time */
function failover(time) {
  const left = Math.ceil((Date.parse(time) - Date.now()) / 1000)
  return ` Unless that returns, the desktop loses its memory and boots on another node ${left > 0 ? `in about ${span(left)}` : 'as soon as it can'}.`
}

/** @param {Record<string, string>} params */
export function desktop({ name = '', move: id }) {
  const latest = poll('GetDesktop', { name, withDeleted: true }, 400), d = latest.value?.desktop
  const silent = cluster.sites.some(k => k.error && k.site.name === d?.site) // which is known before a call there fails
  const answer = silent && !latest.error ? { ...latest, error: `No answer from ${d?.site}.` } : latest, old = Boolean(answer.error)
  const moves = (d?.moves ?? []).map(m => ({ ...m, old: old && inFlight(m) })).reverse(), kept = moves.find(m => !id || m.id === id)
  // A desktop keeps only its latest moves, and may have been erased. The sites' histories hold more.
  const recalled = id && !kept && (d || answer.error) ? poll('ListMoves', { desktop: name, limit: recalledMoves }, 20000) : undefined
  const chosen = kept ?? recalled?.value?.moves?.find(m => m.id === id)
  const title = h('div.title', {}, h('h1', {}, h('a.muted', { href: href('desktops') }, 'Desktops'), muted(' / '), name),
    d && (answer.error ? badge('old') : stateBadge(d)), h('a', { id: 'history', href: href('history', { subject: name }) }, 'History'),
    d && !old && !isSilentSite(d.site) && may('helpdesk') && !d.deletion && h('span.orders', {}, powerButtons(d), button('Move…', () => moveDesktop(d), { id: 'move', class: 'primary' })))
  if (!d) return [title, staleness(answer) ?? empty('Finding it…'), chosen && moveCard(chosen), answer.error && snapshots(name)]
  return [
    title,
    staleness(answer),
    !answer.error && d.trouble && notice('bad', h('span', { id: 'trouble' }, troubleOf(d), d.failsOver && failover(d.failsOver)),
      d.guestAtFault && [' If that lasts, reboot it with ', h('code', {}, `driftdesk desktop stop ${name} --force`), ' and ', h('code', {}, `driftdesk desktop start ${name}`), '.']),
    d.deletion && notice('warn', h('span', { id: 'deletion' },
      `Deleted by ${d.deletion.operator}, ${ago(d.deletion.deleted)}. It can be restored until ${date(d.deletion.until)}, with `, h('code', {}, `driftdesk desktop restore ${name}`), '.')),
    d.pin && notice('', h('span', { id: 'pin' }, `Pinned by ${d.pin.operator}`, d.pin.reason && [': ', h('bdi', {}, d.pin.reason)])),
    d.cameAhead && notice('', h('span', { id: 'ahead' }, `It came here ahead of its user, ${ago(d.cameAhead)}.`)),
    h('section.card.totals', {}, figures([
      ['Host', h('a', { id: 'host', href: href('nodes', { site: d.site }) }, d.host ?? d.site), `replicas on ${d.replicas?.join(', ') ?? 'no node'}`],
      ['User', d.user ?? '–', d.user && (d.pin ? 'may not move it' : 'may move it')],
      ['Image', d.image ?? '–', `epoch ${d.epoch}`],
      ['Memory', bytes(d.memoryBytes)],
      ['Disk', bytes(d.diskBytes), `${bytes(d.overlayBytes)} of its own`],
      ['Off-site copy', h('span', { id: 'offsite', class: d.offsite?.missesGoal && 'alert' }, d.offsite ? d.offsite.site ?? 'none' : '–'),
        [d.offsite?.asOf && `as of ${ago(d.offsite.asOf)}`, d.offsite?.missesGoal && 'misses the goal'].filter(Boolean).join(', ')],
    ])),
    h('div.split', {},
      h('div.stack', {}, !d.deletion && standbys(name, old), moves.length > 0 && card('Moves', null, moveTable(moves, chosen, m => href('desktop', { name, move: m.id }), true)), outlook(d), stalls(d)),
      h('div.stack', {}, chosen ? moveCard({ ...chosen, old }) : card('Convergence', null, empty(!recalled ? 'Its record has no move. History has any from before a recovery.' : recalled.value ? 'No site that answers still holds that move.' : 'Asking the sites…')))),
    snapshots(name, d),
  ]
}

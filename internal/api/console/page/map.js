// @ts-check
// Sites have no coordinates, so they stand in order of name around an ellipse, and traffic crosses the middle.

import { svg } from './dom.js'
import { count, num, plural, rate, word } from './format.js'
import { inFlight, progress } from './move.js'
import { carried, health, lastHeard, shares, tone } from './parts.js'
import { href, isOld, redraw } from './state.js'

/** @typedef {import('./state.js').Known} Known */
/** @typedef {{x: number, y: number}} Point */
/** @typedef {Point & {normal: number}} Spot */

const width = 860, height = 540
const centre = { x: width / 2, y: height / 2 }

/** Up to `few` sites have room for their figures, and up to `several` for level names. */
const few = 6, several = 16

/** In characters, and the width allowed for each. */
const longestName = 13, letter = 8

/** The site under the pointer or in focus. Others' traffic fades. */
let lit = ''

/**
 * Returns n spots at equal distances along an ellipse.
 * @param {number} n @param {number} a @param {number} b @returns {Spot[]}
 */
function ring(n, a, b) {
  const steps = 1440, lengths = [0]
  const angle = (/** @type {number} */ step) => 2 * Math.PI * (step / steps + (n % 2 ? 0 : 0.5 / n) - 0.25)
  for (let i = 0; i < steps; i++) lengths.push(lengths[i] + Math.hypot(a * Math.sin(angle(i)), b * Math.cos(angle(i))))
  return Array.from({ length: n }, (_, i) => {
    const t = angle(n <= few ? i * steps / n : lengths.findIndex(length => length >= i * lengths[steps] / n))
    return { x: centre.x + a * Math.cos(t), y: centre.y + b * Math.sin(t) + (n === 3 ? b / 4 : 0), normal: Math.atan2(a * Math.sin(t), b * Math.cos(t)) }
  })
}

/**
 * The way from one site to another keeps to its right, clear of the way back.
 * @param {Point} from @param {Point} to @param {number} gap @param {number} pull
 */
function way(from, to, gap, pull) {
  const dx = to.x - from.x, dy = to.y - from.y, bow = pull ? 0.04 : 0.11
  const mix = (/** @type {Point} */ p, /** @type {Point} */ q, /** @type {number} */ t) => ({ x: p.x + (q.x - p.x) * t, y: p.y + (q.y - p.y) * t })
  const bend = mix({ x: from.x + dx / 2 - dy * bow, y: from.y + dy / 2 + dx * bow }, centre, pull)
  const [a, b] = [from, to].map(end => mix(end, bend, Math.min(gap / Math.hypot(bend.x - end.x, bend.y - end.y), 1)))
  return {
    d: `M${a.x} ${a.y}Q${bend.x} ${bend.y} ${b.x} ${b.y}`,
    at: (/** @type {number} */ t) => mix(mix(a, bend, t), mix(bend, b, t), t),
    tip: `translate(${b.x} ${b.y}) rotate(${Math.atan2(b.y - bend.y, b.x - bend.x) * 180 / Math.PI})`,
  }
}

/**
 * A half ring that fills from the bottom.
 * @param {LinkLoad | undefined} load @param {number} r @param {0 | 1} left
 */
function gauge(load, r, left) {
  const x = (left ? -1 : 1) * r * Math.sin(0.12), y = r * Math.cos(0.12)
  const arc = { d: `M${x} ${y}A${r} ${r} 0 0 ${left} ${x} ${-y}`, pathLength: 1, 'stroke-width': Math.max(r / 7, 3.5) }
  let filled = 0
  return [svg('path.track', arc), ...shares(load).map(([kind, part]) => {
    filled += part
    return svg('path.gauge', { ...arc, class: kind, 'stroke-dasharray': `${part} 2`, 'stroke-dashoffset': part - filled })
  })]
}

/**
 * Returns the attributes that put a name outside the ellipse.
 * @param {number} normal @param {number} r @param {boolean} level
 */
function outward(normal, r, level) {
  const cos = Math.cos(normal), flip = cos < 0
  if (level) return { x: cos * (r + 9), y: Math.sin(normal) * (r + 14) + 4, 'text-anchor': Math.abs(cos) < 0.35 ? 'middle' : flip ? 'end' : 'start' }
  return { transform: `rotate(${normal * 180 / Math.PI + (flip ? 180 : 0)})`, x: (flip ? -1 : 1) * (r + 8), y: 4, 'text-anchor': flip ? 'end' : 'start' }
}

/** @param {Known} known @param {Spot} spot @param {number} r @param {number} n how many sites there are */
function marker(known, spot, r, n) {
  const roomy = n <= few
  const { name, desktops = 0 } = known.site, old = isOld(known), state = health(known)
  const busy = /** @type {const} */ (['in', 'out']).filter(side => carried(known[side])).map(side => `${side} ${rate(carried(known[side]))}`)
  const load = old ? lastHeard(known) : busy.join(' · ') || (known.in ? 'link idle' : 'link load unknown')
  const light = (/** @type {string} */ site) => () => { lit = site; redraw() }
  const label = `${name}: ${state}, ${plural(desktops, 'desktop')}, ${load}`
  const most = roomy ? 24 : longestName, shown = name.length > most ? name.slice(0, most - 1) + '…' : name
  const y = Math.sin(spot.normal) < -0.1 ? -r - 32 : r + 26
  return svg('a.site', {
    href: href('nodes', { site: name }), 'data-key': name, 'aria-label': label, class: `${tone(known)} ${old ? 'old' : ''}`,
    onpointerenter: light(name), onfocus: light(name), onpointerleave: light(''), onblur: light(''),
  }, svg('title', {}, label), svg('g', { transform: `translate(${spot.x} ${spot.y})` },
    svg('circle.halo', { r: r + (roomy ? 9 : 5) }),
    svg('circle.disc', { r: roomy ? r - 9 : r * 0.58 }),
    gauge(old ? undefined : known.in, r, 1), gauge(old ? undefined : known.out, r, 0),
    roomy ? [
      svg('text.count', { y: 3 }, known.heard ? count(desktops) : '?'),
      svg('text.unit', { y: 18 }, state !== 'healthy' ? state : desktops === 1 ? 'desktop' : 'desktops'),
      svg('text.label', { y }, shown),
      svg('text.load', { y: y + 17 }, load),
    ] : svg('text.spoke', outward(spot.normal, r, n <= several), shown)))
}

/** @param {Known[]} sites @param {Move[]} moves */
export function map(sites, moves) {
  const n = sites.length, roomy = n <= few
  const r = roomy ? (n <= 4 ? 54 : 46) : Math.max(Math.min(520 / n, 24), 6)
  const spots = n === 1 ? [{ ...centre, normal: 1 }] : roomy ? ring(n, 310, n === 3 ? 205 : n === 4 ? 215 : 165) : ring(n, 316 - r, (n <= several ? 235 : 190) - r)
  const where = new Map(sites.map((known, i) => [known.site.name, spots[i]]))
  /** @param {string} from @param {string} to */
  const between = (from, to) => {
    const a = where.get(from), b = where.get(to)
    return a && b && a !== b ? way(a, b, r + (roomy ? 18 : 8), roomy ? 0 : 0.6) : undefined
  }
  const faded = (/** @type {string[]} */ ...ends) => lit && !ends.includes(lit) ? 'faded' : ''

  const flying = moves.filter(m => inFlight(m) && sites.some(known => known.site.name === m.from && !isOld(known)))
  const idle = roomy ? sites.flatMap(a => sites.map(b => between(a.site.name, b.site.name))).map(w => w && svg('path.idle', { d: w.d })) : []
  const flows = sites.filter(known => !isOld(known)).flatMap(known => Object.entries(known.in?.fromSites ?? {}).map(([from, speed]) => {
    const to = known.site.name, w = between(from, to), moving = flying.some(m => m.from === from && m.to === to)
    const thick = (roomy ? 3 : 1) + (roomy ? 4 : 2.5) * Math.min(num(speed) / num(known.in?.capacity), 1)
    const [kind] = moving ? ['moves'] : shares(known.in).sort((a, b) => b[1] - a[1])[0]
    return w && svg('g.flow', { 'data-key': `${from} ${to}`, class: `${kind} ${faded(from, to)}` },
      svg('title', {}, `${from} → ${to}: ${rate(speed)}`),
      svg('path.bed', { d: w.d, 'stroke-width': thick * (roomy ? 2 : 1) }),
      roomy && svg('path.current', { d: w.d, 'stroke-width': thick * 0.7 }),
      svg('path.tip', { d: 'M-4 -4L3 0L-4 4z', transform: `${w.tip} scale(${roomy ? 2 : 1})` }))
  }))

  // Each way shows only its foremost move, and counts those behind.
  /** @type {Map<string, Move[]>} */
  const convoys = new Map()
  for (const m of flying) convoys.set(`${m.from} ${m.to}`, [...convoys.get(`${m.from} ${m.to}`) ?? [], m])
  const travellers = [...convoys.values()].map(([m, ...behind]) => {
    const spot = between(m.from, m.to)?.at(0.15 + 0.7 * progress(m))
    const text = m.desktop.slice(0, 18) + (behind.length ? ` +${behind.length}` : ''), wide = text.length * 7 + 20
    return spot && svg('a.traveller', {
      href: href('overview', { name: m.desktop, move: m.id }), 'data-key': `${m.desktop} ${m.id}`, tabindex: -1, class: `${word(m.state)} ${faded(m.from, m.to)}`,
    }, svg('title', {}, `${m.desktop}: ${m.from} → ${m.to}, ${word(m.state)}`), svg('g', { transform: `translate(${spot.x} ${spot.y})` },
      roomy || lit && !faded(m.from, m.to)
        ? [svg('rect', { x: -wide / 2, y: -11, width: wide, height: 22, rx: 11 }), svg('text', { y: 4 }, text)]
        : svg('circle', { r: 4.5 })))
  })
  const overhang = n <= several ? 0 : Math.max(Math.min(Math.max(...sites.map(k => k.site.name.length)), longestName) * letter - 66, 0)
  return svg('svg.map', { id: 'map', viewBox: `0 ${-overhang} ${width} ${height + 2 * overhang}`, role: 'group', 'aria-label': 'Sites, and the traffic between them' },
    svg('g', {}, idle), svg('g', {}, flows), svg('g', {}, sites.map((known, i) => marker(known, spots[i], r, n))), svg('g', {}, travellers))
}

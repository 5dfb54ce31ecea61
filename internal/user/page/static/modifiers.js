// @ts-check
// A shortcut of the laptop's own, such as Alt+Space, can take a modifier's release and leave the page its focus. The desktop would hold that key for good.

/** @type {Map<string, string>} the modifiers that may be down, by their positions */
const pressed = new Map()

/**
 * @param {{key?: string, code?: string, getModifierState(key: string): boolean}} event of a key or a button that goes down
 * @returns {{key: string, code: string}[]} the modifiers that it shows to have been released
 */
export function released(event) {
  const chords = ['Control', 'Alt', 'Meta', 'AltGraph'] // which some layouts and systems report as one another
  if (event.key && event.code && [...chords, 'Shift'].includes(event.key)) {
    pressed.set(event.code, event.key)
    return []
  }
  const gone = [...pressed].filter(([, key]) => !(key === 'Shift' ? [key] : chords).some(state => event.getModifierState(state)))
  for (const [code] of gone) pressed.delete(code)
  return gone.map(([code, key]) => ({ key, code }))
}
